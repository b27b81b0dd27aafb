# Our own `VACUUM` elsewhere broke a confirmed commit

**Showed** when a short `VACUUM` without a cluster chose its files while a job's commit was on its way, and deleted them after it.

**Cause.** It knew only its own cluster's jobs.

**Fix.** It deletes a job's uncommitted files only if its own commit has barred that job from committing: see [the design](../a-vacuum-commits-first.md).

**Cost.** The files of a killed job stay for an hour, even with `FORCE`. Each commit looks up one more `txn` action.

**Tests.** `test_a_vacuum_without_a_cluster_spares_the_files_of_a_confirmed_append`, `test_a_job_that_a_vacuum_has_abandoned_cannot_commit`.

**Found by** independent testing of the known bugs, at 31fb1c37.
