# A table's old job overwrote its retry

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as the first try's rows, after `dbt retry` had succeeded.

**Cause.** Only an incremental model's job was cancelled.

**Fix.** Tables, seeds and snapshots have [lasting ids](../resuming-a-dbt-node.md), and a retry ends the command's live jobs before it starts any.

**Cost.** A listing of jobs in each retry.

**Tests.** `test_a_retry_ends_the_earlier_job_of_a_table_model`.
