# A job that was set aside left an empty commit, or an empty table

**Showed** after damage to the job log or on an older state, even for a job that was still queued.

**Cause.** A lost record might have been the job's intent, and only a commit could bar a coordinator that might yet wake.

**Fix.** A coordinator writes a second marker before its first try, and then looks for the first. One that aborts removes the first, and then
looks for the second. If that is absent no try has begun or can begin, and the job fails without a commit. A write that is already on its way
asks only whether its name is free, so there the empty commit is the only bar, and stays.

**Cost.** One write and one request before the first try.

**Tests.** `test_a_job_that_a_successor_has_failed_is_not_committed_by_a_late_request` in `tests/commit/test_commit_faults.py`, and
`test_whichever_slot_is_damaged_the_job_ends_rightly` in `tests/recovery/test_set_aside.py`.

**Found by** reviewing and testing the engine after 63ed452.
