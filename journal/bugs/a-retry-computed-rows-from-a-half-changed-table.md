# A retry computed its rows from a half-changed table

**Showed.** A run failed between a strategy's `UPDATE` and its `INSERT`, or between a change of columns and the `MERGE`. The retry
computed other rows, or none, and exited with 0. And in the retry of a first build, a hook under `not is_incremental()` never ran.

**Cause.** The stored rows were kept only for a project's own strategy, and only if the rendered text was the same. The first build's
table was in dbt's list by then.

**Fix.** Stored rows are named by the model's template, and a retry that finds them goes on with them. A table that the earlier try
made is hidden from dbt's list until the hooks have run.

**Cost.** Mending the source does not change such rows. That takes an edit of the model, or `dbt run`.

**Tests.** In `tests/dbt_adapter/test_retried_like_calm.py`:
`test_a_retry_finishes_a_projects_strategy_although_the_models_text_has_changed`, the one before it, and
`test_a_retry_runs_the_post_hook_of_a_first_build`.

**Found by** independent testing of the clients, at 50d8d599.
