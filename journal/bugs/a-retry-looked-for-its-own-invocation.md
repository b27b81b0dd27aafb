# A retry looked for staged rows by its own invocation

**Found** by independent testing of the fixes to the clients, at 634d028c.

**Showed** as a table replaced by no rows, with exit 0. The pre-hook marked its rows with `invocation_id`, and the model selected by that.

**Cause.** The hook counted as the same in each try, while the model got the new id. A post-hook could likewise delete the model's rows as an older run's.

**Fix.** Once a statement with a try's id or time is passed over, a model with one fails. So does a hook with one that names the table, other than to append to it.

**Cost.** A model that only records its `invocation_id`, after a pre-hook that does too, needs `dbt run`. A hook that reads the table through a view is not caught.

**Tests.** `test_a_retry_does_not_look_for_staged_rows_by_its_own_invocation`, `test_a_retrys_post_hook_does_not_take_the_models_rows_for_an_older_runs`.
