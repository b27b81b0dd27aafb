# Overwriting partitions ignored the table's note

**Showed.** The partition `25/01/2027` was loaded again as the constant `'2027-01-25'`. Both stayed, and sums counted the day twice.

**Cause.** `Rules::replaces` read only the notes of the query's rows.

**Fix.** The commit takes the table's notes, once the rows' have been added, and refuses the load. It compares whole partitions by their values, so it also
notices one that is respelled in two columns at once.

**Cost.** To change a partition's spelling, name both in `replace_where`.

**Tests.** `test_overwriting_partitions_heeds_the_note_of_the_table`, `test_overwriting_partitions_minds_two_columns_that_are_respelled_at_once` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of inferred text, at e8ec12b9.
