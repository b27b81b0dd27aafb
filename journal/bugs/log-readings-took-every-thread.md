# Readings of Delta logs took every thread, and the coordinator stood by for good

**Showed** in two ways. A backfill of some 400 jobs that all failed, on a table of 100,000 files, left the coordinator a standby that never
recovered. So did each restart with 900 jobs in a raised `--max-queued`, whatever the size of their table.

**Cause.** Delta's library reads on a thread of Tokio's blocking pool, and needs a second one for each request to a folder. The pool had 512,
and the job log needs them too. A heavy reading waited for [its turn](logs-that-added-up.md) on its thread, even once its job had given it up, and
each failed job left two. Once all threads waited, the holder of the turn could not go on either.

**Fix.** A reading that proves heavy is broken off, waits for its turn without a thread, and begins again (`delta/turn.rs`). One that is given
up thus leaves the queue. Ended jobs are cleaned out of one table one at a time, so that they do not all stand before the next commit. The
pool has no limit that jobs could reach.

**Cost.** A heavy log is listed twice, and up to 16 MiB of it is read twice. The spare files of many jobs on one table go later.

**Tests.** `test_a_coordinator_resumes_more_jobs_than_a_usual_pool_has_threads` and `test_the_clean_ups_of_many_jobs_do_not_stand_before_a_commit` in
`tests/sharing/test_containment.py`, and the one in `delta/turn.rs`.

**Found by** reviewing and testing the engine after 63ed452.
