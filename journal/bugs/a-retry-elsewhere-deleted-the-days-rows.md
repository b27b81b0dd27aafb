# A retry on another cluster deleted the day's rows

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** when the first job committed during the retry.

**Cause.** The pre-hook ran again and deleted them, and the `INSERT` found its id committed.

**Fix.** Hooks have [lasting ids](../resuming-a-dbt-node.md), so it is passed over. If one that differs has changed the table after the rows landed, the retry
fails.

**Cost.** One more reading of the history. Another cluster's job is still not cancelled.

**Tests.** `test_a_retry_on_another_cluster_keeps_the_days_rows`.
