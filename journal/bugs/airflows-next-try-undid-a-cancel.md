# The guide's Airflow task undid a cancel

**Cause.** It had `--retry`, which knows no difference between a failure and a cancel.

**Fix.** It has `--retry-failed`, which retries only a run that the cluster has on record as failed by itself. A table's abort does not tell its
cause, so an id that is known only by that is left alone.

**Test.** `test_retry_failed_runs_a_failure_anew_and_leaves_a_cancel`.

**Found by** reading the guide, which described it.
