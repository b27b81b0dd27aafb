# A job that waited for its table kept all others in the queue

**Showed.** With `--max-running 1` and a `COPY` whose output mount hung on the coordinator, `SELECT 42` stayed queued for as long as the mount hung.

**Cause.** Only a job with an intent gave up its place, after 90 s, and only if it could tell that the storage was down. A job before its intent never did, and
nor did one that asked its table after a takeover.

**Fix.** A job that has waited 5 s for its table, for whatever reason, no longer counts among the running ones, and is not started if it is queued. It needs no planner
meanwhile. It still counts against `--max-queued` and `--max-per-user`, so such jobs cannot pile up without a limit.

**Cost.** When the table answers, the job goes on at once. More than `--max-running` jobs may then run until some have ended.

**Tests.** `test_jobs_that_wait_for_their_output_mount_leave_a_place_for_others` and `test_resumed_jobs_that_wait_for_their_output_mount_leave_a_place_for_others`.

**Found by** the testing of [the fix for hung mounts](a-hung-mount-froze-the-coordinator.md).
