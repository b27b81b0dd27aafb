# A backup had part of a new table's files, and no log

**Showed** after a restore: the folder read as plain Parquet, with 200 of 4,000 rows, and loading it again was refused.

**Cause.** The first commit came during the backup, so it was left out, and the job had deleted its stake before the listing. In a bucket, the table was made after the logs were copied.

**Fix.** Both scripts take Reweave's data files out of the copy of a table that has got its log meanwhile. To fail instead would allow no backup of a warehouse in which tables are made all day.

**Tests.** `test_a_backup_has_all_of_a_new_table_or_none`, `test_a_backup_of_a_bucket_has_a_new_table_with_its_log_or_not_at_all`.

**Found by** independent testing of the fixes to tables, after 50d8d599.
