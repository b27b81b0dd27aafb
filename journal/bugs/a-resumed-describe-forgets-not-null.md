# A resumed `DESCRIBE` forgets `NOT NULL`

**Showed.** A `DESCRIBE` that outlasts its coordinator calls every column nullable.

**Cause.** Which columns are required is not in the job log.

**Fix.** A table that the job does not scan has them put among its declared `NOT NULL` columns, which the log has always held. So the log's layout
is the same, and no reader checks more than it did.

**Tests.** `test_describe_shows_not_null_after_a_restart`.

**Found by** independent testing of the second fixes, at 65ace717.
