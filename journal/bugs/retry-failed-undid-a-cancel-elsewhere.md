# `--retry-failed` undid the cancel of another cluster's run

**Cause.** It stepped over all the aborts in the table, also those after the failure on record.

**Fix.** The record counts the id's runs, and the flag steps over no later abort. A record without that count steps over none.

**Tests.** `test_retry_failed_leaves_a_run_that_this_cluster_has_cancelled_on_another`.

**Found by** independent testing of the fixes to outcomes, at ae065515.
