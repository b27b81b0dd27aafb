# One file broke a declared column

**Showed.** After a file with the title `12 Monkeys`, `max(title)` failed. After a bad file whose rows were all filtered out, each later daily load was refused.

**Cause.** A fix noted an existing column from one file's sample, and the note outlived the rows.

**Fix.** We first undid that change, so that such text [went by the alphabet](stored-text-lost-its-note.md) again. Now a write that stores rows
adds [a note that can only fail a statement](../text-added-to-a-column.md), where two values disagree.

**Tests.** `test_one_small_file_does_not_break_the_queries_of_a_declared_column_of_words`, `test_rows_that_a_load_filters_out_do_not_stop_the_next_daily_load` in `tests/input/test_stored_lookalikes.py`.

**Found by** independent testing of inferred text, at e8ec12b9.
