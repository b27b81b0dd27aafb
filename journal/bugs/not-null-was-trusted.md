# A check for NULLs found none in a column that was declared NOT NULL

**Showed.** `WHERE customer IS NULL` counted 0 and `IS NOT NULL` let every row through, though the file had a NULL.

**Cause.** The optimizer trusted the declaration and removed the test, so the column was never read.

**Fix.** To the optimizer every column of a table may be NULL. The readers check the declaration, and name the file.

**Cost.** `DESCRIBE` shows such a column as nullable, and plans cannot use the declaration. A table's layout has a new field.

**Tests.** `test_a_null_in_a_column_that_was_declared_not_null_is_refused` in `tests/input/test_exact_reading.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
