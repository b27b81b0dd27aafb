# A restart forgot the cancel of a job that had yet to find its table

**Cause.** That cancel was only in memory. The job's client sent it again, and it committed.

**Fix.** The cancel is logged. A successor drops the job, as any that is `preparing`, but cancels that user's next submission of the id, unless it is a retry.

**Test.** `test_an_unconfirmed_cancel_outlasts_a_restart_but_not_a_retry`.

**Found by** reading the fixes to outcomes, at 50d8d599.
