# A retry took a source for its model

**Found** by independent testing of [a fix](a-retry-misses-what-jinja-computes.md), de20af75, which caused it.

**Showed** as a retry of `shop.orders` that failed as "half changed", after a new column, because a `run_query` of `raw.orders` had another answer by then.

**Cause.** A statement counted as reading a table if it had the last part of its name.

**Fix.** A name that follows another schema's does not count. One without a schema still does.

**Test.** `test_a_retry_goes_on_where_a_model_has_asked_its_sources_namesake`.
