# One file broke a declared column

**Showed.** After a file with the title `12 Monkeys`, `max(title)` failed. After a bad file whose rows were all filtered out, each later daily load was refused.

**Cause.** A fix noted an existing column from one file's sample, and the note outlived the rows.

**Fix.** That change is undone: a column that exists gains no note, as in 31fb1c37.

**Cost.** Inferred text in such a column [goes by the alphabet](stored-text-lost-its-note.md) again.

**Tests.** `test_one_small_file_does_not_break_the_queries_of_a_declared_column_of_words`, `test_rows_that_a_load_filters_out_do_not_stop_the_next_daily_load` in `tests/input/test_stored_lookalikes.py`.

**Found by** independent testing of inferred text, at e8ec12b9.
