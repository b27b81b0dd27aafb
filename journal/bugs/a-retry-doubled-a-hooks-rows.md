# A retry doubled a hook's rows

**Found** by independent testing of the known bugs, at 31fb1c37.

**Showed** when a later hook had failed.

**Cause.** Hooks, and all but the last statement of a project's strategy, had random ids.

**Fix.** They have [lasting ids](../resuming-a-dbt-node.md).

**Cost.** A pre-hook is not run again after its source is mended.

**Tests.** `test_dbt_retry_does_not_double_the_rows_of_a_hook`, `test_retries_that_fail_at_each_statement_in_turn_leave_the_tables_of_a_calm_run`,
`test_an_edited_hook_neither_loses_nor_doubles_the_row_of_its_neighbour`.
