# An older `--state` ran a job that had been cancelled or had failed since

**Showed** when every worker had restarted too. The job committed after its user had been told exit 1. A backup that was taken while no
coordinator ran went unnoticed even by workers that remembered.

**Cause.** Only the job log knew of a cancel. And each start from such a backup gives its term the same number, so a worker of the lost
term passed for one of this term.

**Fix.** A job has a *marker*, an empty hidden file in its table's folder. It is made before the job is logged, and removed before clients
hear of the job's end. No commit is tried without it, and a successor that finds it gone sets the job aside. A record of each cancel
would have done as well, but would stay for ever, and cannot be written to a full disk. A worker counts as this term's only if this term
has welcomed it.

If the table is out of reach, the marker cannot be removed, and a state that is rolled back loses that duty too. No place that survives has
then been written, so a successor sees just what it would after a plain crash, and must resume the job. The only cure is to report no such end. A job that
has failed or been cancelled is shown as `unknown`, with its error, until its marker is gone from a table that is there. Its clients exit with 75, and
neither the list of jobs, its events nor the history give the end away. At first only a cancel was held back, and only through an outage. A failure, an absent
mount and a denial were left open, for the sake of exit 1.

A folder without a table may be a bare mount point, so there the job must itself have seen the marker go, or [know the folder](a-bare-mount-point-passed-for-a-new-tables-folder.md). The record of the end names the table too, in case the
first records are lost. The testing of the commit's fixes found both (`test_a_cancel_stays_unknown_while_a_new_tables_marker_is_under_an_absent_mount`).

A removal that was merely slow made the job `unknown` after 3 s, so a busy disk could turn exit 1 into 75. For 15 s more the job is now shown as running,
and `reweave cancel` waits.

**Cost.** Seven small requests for each `COPY` on a cluster, and one more if it fails. A job fails if its marker is deleted, unless its table was made anew and its
coordinator has not changed. The job log's format is 8. A job whose table is deleted or closed while it runs gives 75 where it gave 1, since nobody can tell that
from an absent mount or a passing denial. It holds no place, ends when there is a table again, and is forgotten after `--retention`.
A marker could also [outlive its job](a-marker-outlived-its-job.md).

**Tests.** `test_a_cancel_is_not_confirmed_while_an_older_state_could_run_the_job` and the four tests after it,
`test_an_older_state_does_not_run_a_job_that_was_cancelled_since`, `test_an_older_state_does_not_run_a_job_that_has_failed_since`
and `test_a_worker_shows_that_a_state_is_old_which_was_saved_while_no_coordinator_ran` in `tests/commit/test_once.py`.

**Found by** writing the first guarantees, which admitted it, and the slow removal by reading the coordinator.
