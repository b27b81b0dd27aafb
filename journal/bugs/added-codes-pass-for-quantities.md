# Added codes pass for quantities

**Showed.** Once a file with `20GP`, `20RF` and `40HC` is loaded into a `TEXT` column, sorts and `max` of that column fail. 31fb1c37 answered.

**Cause.** They have the form of `20 g`, `20 kg` and `40 t`, whose order the alphabet gets wrong, so the column gains a note.

**Fix.** None was built. No unit is known, so any rule that spares the codes spares such quantities too. Sparing a sample whose numbers have one width would cover every reported
case, but lets `DELETE ... WHERE weight < '50 g'` take `10 kg`. Undoing the note does so as well, and that loss is the worse bug. Declare the file's column, or load it with `CAST(code AS VARCHAR)`.

**Tests.** `test_codes_like_quantities_that_are_added_to_a_text_column_can_be_sorted` is expected to fail.

**Found by** independent testing of SQL and files, at 5706267c.
