# Ctrl-C started the job that it was to cancel

**Found** by independent testing of the clients, at 31fb1c37.

**Showed** as a `TRUNCATE` that committed seconds after Ctrl-C, in an outage.

**Cause.** The client submits before it cancels, so that a request on its way cannot start the job afterwards. On a slow link the job beat the cancel.

**Fix.** That submission is marked as withdrawn. A job that it opens asks its table about earlier runs, and then ends as cancelled. Ending it at once was tried
first, and dropped on reading: it would have hidden an earlier run's commit.

**Cost.** One more field in a submission.

**Tests.** `test_ctrl_c_does_not_start_the_job_that_it_is_to_cancel`.
