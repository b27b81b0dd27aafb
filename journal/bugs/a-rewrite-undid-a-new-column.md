# A rewrite of a table undid a column that was added meanwhile

**Showed** as two exit codes of 0, for `ADD COLUMN` and for a `CREATE OR REPLACE TABLE t` that read `t`, and no such column.

**Cause.** Conflicts were looked for only among files.

**Fix.** A job that has read its table fails if the columns have changed since, and its commit would not keep them as they are.

**Cost.** None.

**Tests.** `test_a_rewrite_does_not_undo_a_column_that_was_added_meanwhile`.

**Found by** independent testing of the warehouse, at 31fb1c37.
