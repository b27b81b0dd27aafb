# A retry read a stage that it had emptied

**Found** by independent testing of the fixes to the clients, at 634d028c.

**Showed** as a table replaced by no rows, with exit 0. `on-run-start` emptied the stage again, and the pre-hook that fills it was passed over.

**Cause.** The retry asked whether the hook had committed, and not whether its effect still stood.

**Fix.** It fails if a later commit may have undone the hook, or the table has been dropped: see [the rule](../resuming-a-dbt-node.md).

**Cost.** Such a retry needs `dbt run`, where 31fb1c37 ran the hook again. A retry asks the cluster once more for each write.

**Tests.** `test_a_retry_builds_nothing_from_a_stage_that_on_run_start_has_emptied`, `test_a_retry_goes_on_where_all_models_add_to_one_log`.
