# A retry left dbt's cache with one table

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as an incremental model rebuilt from nothing, with `--no-populate-cache`.

**Cause.** A model that an earlier try had built was added to the cache before its schema was listed. dbt then took the schema for known.

**Fix.** Every materialization looks its table up first.

**Cost.** One listing.

**Tests.** `test_a_retry_keeps_the_older_rows_of_the_models_that_follow`.
