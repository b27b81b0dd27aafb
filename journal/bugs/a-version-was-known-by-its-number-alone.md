# A resumed job erased rows that came after a restore

**Showed** when a table was restored from a backup, and a new append took the number of the version that the job had read.

**Cause.** The files that the job read were compared only if the log lacked that number.

**Fix.** They are always compared.

**Cost.** None. A table of over 20,000 partitions has no such digests, and is not covered.

**Tests.** `test_a_job_that_resumes_on_a_restored_table_keeps_the_rows_confirmed_since`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
