# A retry computed its rows from a half-changed table

**Showed.** A run failed between a strategy's `UPDATE` and its `INSERT`, or between a change of columns and the `MERGE`. The retry
computed other rows, or none, and exited with 0. And in the retry of a first build, a hook under `not is_incremental()` never ran.

**Cause.** The stored rows are kept only for a project's own strategy, and only if the rendered text is the same. The first build's
table was in dbt's list by then.

**Fix.** The retry finds those steps in the table's history, and fails. A table that the earlier try made is hidden from dbt's list
until the hooks have run. The first fix went on with the stored rows whenever they were there. That lost rows in five new ways: they
had an old stamp, were older than a later run's, lacked what a repeated hook had staged, had been dropped, or were named by a file that
had been edited.

The check at first came after the model's `DESCRIBE`. Independent testing showed that a model which reads a column that it drops then
failed with "no column named", and no word of the job or of `RESTORE`. The check now comes first, except under a project's own strategy
(`test_a_retry_names_the_job_that_dropped_a_column_which_the_model_reads`).

**Cost.** Such a node needs `dbt run`.

**Tests.** `tests/dbt_adapter/test_retried_like_calm.py` and `test_changes_between_tries.py`.

**Found by** independent testing of the clients, at 50d8d599, and of the first fix, at 37252cbb.
