# A retry of a full refresh dropped the batches that had succeeded

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as a table with only the retried batch.

**Cause.** dbt Core retries only the failed batches, and keeps the flag.

**Fix.** The adapter reads the earlier try's results, and replaces no table of which a batch has succeeded.

**Cost.** None.

**Tests.** `test_a_retry_of_a_full_refresh_keeps_the_batches_that_had_succeeded`.
