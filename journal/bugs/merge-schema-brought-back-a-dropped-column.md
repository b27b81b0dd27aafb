# `merge_schema` brought back a column that its query never had

**Showed** when `overwrite_schema` dropped it while the append was queued.

**Cause.** The commit merged all columns that the table had had, and not only the query's.

**Fix.** The job notes the columns that it only fills with NULL, and fails if one of them is gone.

**Cost.** None.

**Tests.** `test_an_append_with_merge_schema_does_not_bring_back_a_column_that_it_never_had`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
