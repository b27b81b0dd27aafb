# A job failed at its commit for a cleaned log or a busy half minute

**Showed.** A job that read one partition of its table failed if the log was cleaned meanwhile, although only other partitions had changed. And
hours of work were given up after 30 s of lost races.

**Cause.** Conflicts were found only by reading each commit since the job's version. The patience with races was the same for every job.

**Fix.** The job keeps a digest of each partition's files, and compares those if the commits
are gone. Past 20,000 partitions it does so only if the table has its own `delta.logRetentionDuration`, since the digests go into the job log and a plan. A job tries for at least as long as it has computed. It cannot both end and commit beside a writer that wins every race.

**Cost.** One more replay of the log when a job that reads its own table is prepared. Without the commits, a compaction cannot be told from a change.

**Tests.** `test_a_job_that_reads_its_table_outlasts_a_log_that_is_cleaned_by_hand` and
`test_a_job_that_reads_its_table_needs_no_old_log_to_tell_that_its_partition_is_unchanged` in `tests/commit/test_commit_faults.py`, and
`a_long_job_outlasts_a_busy_spell` in `crates/coordinator`.

**Found by** reviewing and testing the engine after 63ed452.
