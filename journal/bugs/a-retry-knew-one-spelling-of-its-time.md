# A retry knew only one spelling of its time

**Showed.** A model stamped its rows with `run_started_at.strftime(...)`, and its post-hook deleted older stamps. The retry deleted
every row. A table with such a stamp counted as edited, so its hooks ran twice.

**Cause.** The adapter looked for ISO times in the rendered text.

**Fix.** It asks the template, and the macros that this may call, whether they use the run's id or time at all. Giving a retry the
first try's id and time would have removed more code. But `on-run-start` and `run_query` run in every try, and rows that they tag with
the id would then be found twice.

**Cost.** A stamped post-hook that reads a stamped model is refused in a retry, even if the two stamps have nothing to do with each
other.

**Tests.** In `tests/dbt_adapter/test_retried_like_calm.py`: `test_a_retrys_post_hook_keeps_rows_that_are_stamped_with_the_runs_time`,
`test_a_retry_does_not_double_the_hook_of_a_table_that_nobody_has_edited`.

**Found by** independent testing of the clients, at 50d8d599.
