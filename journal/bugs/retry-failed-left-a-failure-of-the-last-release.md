# `--retry-failed` did not run what had failed before the upgrade

**Showed.** An id that failed under 31fb1c37 gave 1 with `--retry-failed`, on every try.

**Cause.** That release's records count no runs, so the job's own abort passed for a later one, which may be a cancel.

**Fix.** A job that was prepared counts as one run. If the old failure was itself a retry, its number is still unknown, and it takes `--retry`.
Independent testing of this fix showed that, in `test_retry_failed_runs_what_had_failed_twice_before_the_upgrade`. To take the table's count in its place
would run an id that another cluster has cancelled since, so that was not built.

**Test.** `test_retry_failed_runs_only_what_had_failed_before_the_upgrade`.

**Found by** independent testing of the upgrade, at 27b68234.
