# A confirmed cancel missed a retry that had begun on another cluster

**Showed.** The retry was still being prepared there, or the run before it was still live here.

**Cause.** A run has its stake only once it is prepared. And the cancel of a live run looked for no later one.

**Fix.** A retry first leaves an empty sign beside its table, if its user may write there. That goes once the stake is there, or the job has ended. A live run
that meets an abort which it never sent has its cancel look for the next run too.

**Not chosen.** An earlier stake. Two clusters may share one, so a preparation that fails could not take it away.

**Cost.** A retry takes a few more requests. A sign that a killed coordinator leaves makes the next cancel write one abort.

**Tests.** `test_a_cancel_stops_a_retry_that_another_cluster_is_preparing`, `test_a_cancel_of_a_live_run_stops_the_retry_that_has_followed_it_elsewhere`.

**Found by** reading the fixes to outcomes, at 50d8d599, and by independent testing of the core, at 50d8d599.
