# An older `--state` ran a job that had been cancelled or had failed since

**Showed** when every worker had restarted too. The job committed after its user had been told exit 1. A backup that was taken while no
coordinator ran went unnoticed even by workers that remembered.

**Cause.** Only the job log knew of a cancel. And each start from such a backup gives its term the same number, so a worker of the lost
term passed for one of this term.

**Fix.** A job has a *marker*, an empty hidden file in its table's folder. It is made before the job is logged, and removed before clients
hear of the job's end. No commit is tried without it, and a successor that finds it gone sets the job aside. A record of each cancel
would have done as well, but would stay for ever, and cannot be written to a full disk. A worker counts as this term's only if this term
has welcomed it.

If the table's storage is down, the marker cannot be removed, and a state that is rolled back loses that duty too. So a cancelled job is
shown as `unknown` until its marker is gone, and `reweave cancel` and `run` exit with 75 meanwhile. At first the list of jobs still called
it `cancelled` for three seconds. The list now waits for those, as a status does (`test_a_cancel_that_is_not_final_is_never_listed_as_one`).

**What is left.** A job that *fails* while its marker is out of reach, and any end while the table is not mounted or denies access. No place
that survives has then been written, so the successor sees just what it would after a plain crash, and must resume the job. The only cure is
to report no such failure. But a job that meets a lasting outage, a revoked key or a deleted table is promised to fail, and with the last two
it would never end.

**Cost.** Seven small requests for each `COPY` on a cluster. A job fails if its marker is deleted, unless its table was made anew and its
coordinator has not changed. The job log's format is 8. A coordinator that stops between making a marker and logging its job leaves an
empty file. Nobody else may remove it, since it looks like that of another cluster's live job
(`test_a_coordinator_that_dies_before_it_has_logged_a_job_leaves_no_marker`, which is expected to fail). A name that the client's next
try would use again is no cure: a late write of the first coordinator could then bring back the marker of a commit that was confirmed.

**Tests.** `test_a_cancel_is_not_confirmed_while_an_older_state_could_run_the_job`,
`test_an_older_state_does_not_run_a_job_that_was_cancelled_since`, `test_an_older_state_does_not_run_a_job_that_has_failed_since`
and `test_a_worker_shows_that_a_state_is_old_which_was_saved_while_no_coordinator_ran` in `tests/test_once.py`.
