# A resumed `DESCRIBE` forgets `NOT NULL`

**Showed.** A `DESCRIBE` that outlasts its coordinator calls every column nullable.

**Cause.** Which columns are required is not in the job log.

**Fix.** None was tried.

**Tests.** Expected to fail: `test_describe_shows_not_null_after_a_restart`.

**Found by** independent testing of the second fixes, at 65ace717.
