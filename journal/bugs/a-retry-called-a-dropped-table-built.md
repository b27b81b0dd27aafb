# A retry called a dropped table built

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as `OK, by an earlier try`, and no table.

**Cause.** The cluster's memory of the job was believed.

**Fix.** Only the table's history counts. If it lacks a job that has succeeded, the retry fails.

**Cost.** Such a model needs `dbt run`.

**Tests.** `test_a_retry_does_not_call_a_dropped_table_built`.
