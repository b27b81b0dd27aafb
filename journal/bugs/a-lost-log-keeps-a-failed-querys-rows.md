# After the job log is lost, a failed query kept its rows

**Showed.** After `log/` and `log-copy/` were deleted, as the guide says for going back to an older version, a failed query left 124 MiB in `rows/`.

**Cause.** Rows are named by their job's number, and a new log gives out the numbers again. If an earlier query of that number had ended, nothing
was deleted, so that its result was not lost.

**Fix.** The file that marks a query's end names its parts, and those of earlier queries with its number. A failed query deletes all others. An end that
is damaged, or empty as earlier releases left it, still keeps everything. Names that hold the log's identity would have changed a format. Keeping only the parts that
are older than the end would have deleted a result after a restore that gave files new times.

**Cost.** One more read of `--state` as a query with large parts is archived, and as a query fails.

**Tests.** `test_a_failed_querys_rows_are_deleted_after_the_job_log_was_lost` and `a_failed_query_takes_no_rows_from_earlier_ones_with_its_number`.

**Found by** the testing of operations. That testing also saw an upgrade under a running job fail it with "the job's script is damaged".
The message now names another version as a cause too.
