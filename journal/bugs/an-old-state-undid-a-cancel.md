# An older `--state` ran a job that had been cancelled or had failed since

**Showed** when every worker had restarted too. The job committed after its user had been told exit 1. A backup that was taken while no
coordinator ran went unnoticed even by workers that remembered.

**Cause.** Only the job log knew of a cancel. And each start from such a backup gives its term the same number, so a worker of the lost
term passed for one of this term.

**Fix.** A job has a *marker*, an empty hidden file in its table's folder. It is made before the job is logged, and removed before clients
hear of the job's end. No commit is tried without it, and a successor that finds it gone sets the job aside. A record of each cancel
would have done as well, but would stay for ever, and cannot be written to a full disk. A worker counts as this term's only if this term
has welcomed it.

**What is left.** If the table's storage is down, the news of a cancel waits 3 s, and the marker is removed when the storage is back. A
state that is rolled back in between loses that duty too. Then no place that survives has been written, so the only cure is to report
no failure during an outage. That would turn every failure that an outage or a revoked key causes into exit 75.

**Cost.** Seven small requests for each `COPY` on a cluster. A job fails if its marker is deleted, unless its table was made anew and its
coordinator has not changed. The job log's format is 8.

**Tests.** `test_an_older_state_does_not_run_a_job_that_was_cancelled_since`, `test_an_older_state_does_not_run_a_job_that_has_failed_since`
and `test_a_worker_shows_that_a_state_is_old_which_was_saved_while_no_coordinator_ran` in `tests/test_once.py`.
