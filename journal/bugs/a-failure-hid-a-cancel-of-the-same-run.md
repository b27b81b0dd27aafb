# `--retry-failed` undid the cancel of a run that had also failed

**Showed.** A run was cancelled on one cluster, and then failed on another, or was set aside on a restored `--state`.

**Cause.** The failing copy took the abort for its own.

**Fix.** A run counts the aborts that it may have sent. With none, its error says that the abort is another's, and the flag leaves it.

**What failed.** At first a run that only repeated another's gate in the log took that abort for its own (`test_retry_failed_leaves_a_cancel_from_before_the_table_was_made`).

**A wrong guess.** At first, any stopped run that had ever been resumed counted an abort of its predecessor's. So independent testing undid the cancel again, with one
restart while the job was queued. Counting it only for a stop that a successor finds was not enough either: a crash between the failure and its verdict
undid the cancel too. No predecessor's abort counts now.

**Cost.** Of two clusters on which one run fails, only the first retries it with that flag. A failure whose coordinator died just after sending its abort needs
`--retry`, as its error says.

**Tests.** `test_retry_failed_leaves_the_cancel_of_a_run_that_has_also_failed_here`, `test_retry_failed_leaves_a_cancel_after_an_older_state_was_restored`,
`test_retry_failed_leaves_a_cancel_after_a_crash_between_a_failure_and_its_verdict`.

**Found by** reading the fixes to outcomes, at 50d8d599, and by independent testing of the core, at 50d8d599.
