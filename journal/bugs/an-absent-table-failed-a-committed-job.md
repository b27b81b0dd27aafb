# On an older `--state`, a job that had committed failed while its table was not mounted

**Showed** as exit 1, when every worker had restarted too.

**Cause.** A resumed job asks its table whether it has got further than the job log shows. A table that was missing or denied access counted as
saying no. The job ran again, and failed for want of the table.

**Fix.** It waits for an answer. After 90 s it is set aside, and is `unknown` until the table shows its commit, or that there is none.

**Cost.** A job that is resumed while its table stays away for 90 s fails when that is back. If the table was deleted for good, it gives 75.

**Tests.** `test_an_older_state_does_not_fail_a_job_that_has_committed_to_a_table_which_is_not_mounted` in `tests/commit/test_once.py`.

**Found by** reviewing and testing the engine after 63ed452.
