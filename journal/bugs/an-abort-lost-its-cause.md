# A job that was aborted just before a crash did not say why

**Showed** as the error "an earlier coordinator found that it could not commit", where the cause was a conflict.

**Cause.** The cause was logged only with the job's end, and the table's record of an abort holds just a number.

**Fix.** A job that has an intent logs its cause before it aborts or undoes anything. A successor that finds it goes straight to the abort.

**Cost.** One write of the job log for such a failure.

**Tests.** `test_a_job_that_was_aborted_just_before_a_crash_still_says_why` in `tests/commit/test_once.py`.

**Found by** the outside check.
