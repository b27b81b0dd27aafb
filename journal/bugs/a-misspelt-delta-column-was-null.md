# A misspelt column of a Delta table was NULL

**Showed.** `user_id` was declared for a table that has `userId`, and was NULL in every row.

**Cause.** Only plain Parquet files were checked for nearly the same name, since a Delta table's old files may rightly lack a column.

**Fix.** The declaration is checked against the table's own columns, as it is pinned.

**Tests.** `test_a_misspelt_column_of_a_delta_table_is_not_null`, in `tests/input/test_silent_misreadings.py`.

**Found by** independent testing of the readers, at 31fb1c37.
