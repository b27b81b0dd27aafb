# `cancel` said "the job will not run", and it ran after a restart

**Cause.** The cancel of a job that has yet to find its table is only in memory.

**Fix.** The message now says what its exit code of 75 did: the cancel is not confirmed. A restart still forgets it.

**Tests.** `test_a_job_of_which_cancel_has_said_that_it_will_not_run_does_not_after_a_restart`.

**Found by** independent testing of the fixes to outcomes, at ae065515.
