# A retry refused harmless hooks, and its advice doubled rows

**Found** by independent testing of [the fix](a-retry-pruned-rows-with-an-inherited-stamp.md) in 300dc1ca, which caused it.

**Showed** as a failed `dbt retry` once a parent had a column such as `loaded_at = run_started_at`. The hook was a macro that sent a `DELETE` without any stamp by `run_query`, or it only stored
the stamp, by `coalesce`, `||`, `to_timestamp` or a `MERGE`. The model's rows were committed by then, and the `dbt run` that the error advised appended them again.

**Cause.** The first try's statements were known only once the hook had been rendered, which is after a macro has sent its own. And only `UPDATE ... SET c = 'text'` counted as storing.
That pattern also matched inside a call, so `SET n = if(a, run = 'ID', false)` passed.

**Fix.** When a macro is about to change the model's rows, its hook is replayed with the first try's values, and the statement runs if the replay sends it too. A replay before the hook would
stop at its first query, which has no answer yet. An assignment is now sought only outside brackets, in a `MERGE` too, and in those forms. The error says to edit the hook and retry.

**Cost.** Other ways of storing a stamp, such as `concat` or a `MERGE`'s `INSERT`, are still refused. A macro that takes the stamp from a table now passes, as a plain hook does.

**Tests.** `test_a_retry_runs_hooks_that_choose_no_rows_by_a_stamp`, `test_the_advice_for_a_refused_hook_adds_no_rows_twice`, `test_a_retrys_post_hook_keeps_rows_whichever_way_they_were_stamped`.
