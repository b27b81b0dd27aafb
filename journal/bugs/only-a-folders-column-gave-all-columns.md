# Declaring only a folder's column gave all the others too

**Showed.** `(day DATE)` over `day=2027-01-04/` had the columns of the files as well.

**Cause.** A table without stored columns passed for an inferred one.

**Fix.** It does so only with `PARTITIONED BY`.

**Cost.** A script that relied on it must add `PARTITIONED BY`.

**Tests.** `test_declaring_only_a_folders_column_leaves_the_others_out` and `test_a_table_of_only_a_folders_column_has_every_row`, in
`tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
