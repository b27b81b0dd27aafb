# A retry went by a watermark that its strategy had moved

**Found** by independent testing of [a fix](a-retry-misses-what-jinja-computes.md), de20af75, which caused it.

**Showed** as rows that were never loaded, with exit 0. A project's strategy moved a watermark by `CREATE OR REPLACE`, and failed at its insert. A pre-hook wrote again in the retry, so the rows were computed anew, from beyond the mark.

**Cause.** A strategy that had begun with other rows was noticed only in a table's history, and `CREATE` and `DROP` were exempt as work on scratch tables. A view or a renamed table has no such history.

**Fix.** No statement is exempt. And before any rows are computed, the cluster's list of jobs is asked for any write of the strategy that was made for other rows.

**Cost.** After an edit of its model, a strategy that has only filled a scratch table needs `dbt run` too. A mark in a view is missed once its job is no longer listed.

**Tests.** `test_a_retry_loads_the_rows_that_an_own_strategy_has_moved_its_mark_past`, `test_a_retry_with_other_rows_fails_wherever_an_own_strategy_has_put_its_mark`.
