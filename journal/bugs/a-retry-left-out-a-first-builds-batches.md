# A retry left out most batches of a first build

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** when the first batch committed after dbt had given up on it.

**Cause.** dbt Core then finds a table and no batch on record, and plans an ordinary run.

**Fix.** The retry fails if the table has this command's first batch and dbt has not planned it. Its error asks for a full refresh. dbt plans the batches before
any macro runs, so the adapter cannot add the others.

**Cost.** The first batch is built again.

**Tests.** `test_a_retry_of_a_first_build_runs_every_batch`.
