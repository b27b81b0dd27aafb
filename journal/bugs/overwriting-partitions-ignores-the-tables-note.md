# Overwriting partitions ignores the table's note

**Showed.** The partition `25/01/2027` was loaded again as the constant `'2027-01-25'`. Both stayed, and sums counted the day twice.

**Cause.** `Rules::replaces` reads only the notes of the query's rows.

**Still open**, as in 31fb1c37. No fix was tried. The check should also take the notes of the table's partition columns.

**Tests.** `test_overwriting_partitions_heeds_the_note_of_the_table` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of inferred text, at e8ec12b9.
