# After the job log is lost, a failed query may keep its rows

**Still open.**

**Showed.** After `log/` and `log-copy/` were deleted, as the guide says for going back to an older version, a failed query left 124 MiB in `rows/`.

**Cause.** Rows are named by their job's number, and a new log gives out the numbers again. If an earlier query of that number has ended, nothing
is deleted, so that its result is not lost.

**What is left to try.** Names that also hold the log's identity. That changes a format, and only space is at stake.

**Test.** `test_a_failed_querys_rows_are_deleted_after_the_job_log_was_lost`, which is expected to fail.

**Found by** the testing of operations. That testing also saw an upgrade under a running job fail it with "the job's script is damaged".
The message now names another version as a cause too.
