# A retry read what `on-run-end` had cleared

**Found by** the tester of the latest fixes.

**Showed.** `on-run-end` emptied an inbox after a failed run. `dbt retry` then succeeded without its rows, if the source was a view of the inbox, or if only a post-hook was left to read it.

**Cause.** The check went by dbt's graph, once for each model that had yet to be built. So it also missed a table named without `source`, a `run_query`, a declared view, and a source that was dropped and made again empty. Any node's append to the table ended the check too.

**Fix.** Each statement of a retry, outside `on-run-end`, is checked before it runs. Every name in it that is a table counts as read, and a view stands for the names in its text. Only a node's `CREATE` of the table ends the check.
A drop or a rename leaves no history, so `on-run-end` passes those names on in the results. The macro that walked dbt's graph is gone.

**Not chosen:** to refuse every retry after an `on-run-end` that has changed any row. That is plainer, but a project that only closes its row in a table of runs could never retry. Nor the scans that `EXPLAIN` lists: that is text for people, and plans each statement twice.

**Cost.** A retry lists the tables before each statement that reads, and reads each input's history once. A column that is named like a cleared table of `public` is refused too. So is a stage that `on-run-start` makes and `on-run-end` drops, since the nodes may have added to it.
`test_the_rows_of_a_hook_are_there_once_in_each_try` counted its rows in a model, which is now refused. It makes the same counts as the first statement of `on-run-end`. The model of `test_a_retry_does_not_double_the_stamped_rows_of_on_run_start` no longer reads the table whose rows that test counts.

**What is left.** Plain files that `on-run-end` overwrites have no history, and are not checked.

**It caused** another bug: [a quote hid a cleared input from a retry's check](a-quote-hid-a-retrys-input.md).

**Tests.** `test_no_statement_of_a_retry_reads_what_on_run_end_has_cleared`, `test_a_retry_reads_a_cleared_table_that_a_node_has_made_anew`.
