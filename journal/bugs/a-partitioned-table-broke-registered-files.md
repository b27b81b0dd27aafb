# A partitioned table broke another's registered files

**Showed.** A user without a grant made a Delta table whose partitions matched `feeds/*/day=*/*.parquet`. Every query of that failed.

**Cause.** The check tried only a file directly in the table's folder.

**Fix.** It tries one in a partition `0` as the job is prepared, and the real names before the commit. A pattern that names a value may so read the files of a job that is then refused.

**Test.** `test_a_user_without_a_grant_does_not_break_registered_files_by_a_partitioned_table`.

**Found by** independent testing of the operator's tools, at 50d8d599.
