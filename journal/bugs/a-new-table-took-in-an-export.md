# A new table took in an export

**Showed.** A Parquet export into a folder was confirmed while a table's first job was queued for that. The table's `VACUUM` then deleted it.

**Cause.** The folder had to be empty only as the job was prepared.

**Fix.** The first commit fails too if another's Parquet file has come. One that appears between that look and the commit is still missed.

**Test.** `test_a_new_table_does_not_take_in_an_export_that_was_confirmed_while_its_job_was_queued`.

**Found by** independent testing, at 50d8d599.
