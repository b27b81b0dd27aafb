# A retry refused harmless hooks, and its advice doubled rows

**Found** by independent testing of [the fix](a-retry-pruned-rows-with-an-inherited-stamp.md) in 300dc1ca, which caused it.

**Showed** as a failed `dbt retry` once a parent had a column such as `loaded_at = run_started_at`. The hook was a macro that sent a `DELETE` without any stamp by `run_query`, or it only stored
the stamp, by `coalesce`, `||`, `to_timestamp` or a `MERGE`. The model's rows were committed by then, and the `dbt run` that the error advised appended them again.

**Cause.** The first try's statements were known only once the hook had been rendered, which is after a macro has sent its own. And only `UPDATE ... SET c = 'text'` counted as storing.
That pattern also matched inside a call, so `SET n = if(a, run = 'ID', false)` passed.

**Fix.** An assignment is now sought only outside brackets, in a `MERGE` too, and in those forms. It must end with its text, or with a cast of that. The error says to edit the hook and retry.

**What failed.** 354257bc also replayed a macro's hook with the first try's values, and ran a statement if the replay sent it too. Independent testing at 11c32130 lost the model's rows that way, where a macro
pruned through a view, a helper table or an id that it had looked up. The replay also used up a named `statement`'s result. It was undone, so such macros are refused again. The same testing found that
`SET is_stale = to_timestamp('...') > loaded_at` passed for storing, which is why the assignment must end there.

**Still open.** A stamp that is only stored can still decide a row's fate, if the next hook deletes by that column (`test_a_retry_keeps_rows_that_a_hook_sweeps_by_a_stored_stamp`, found at f4286000).
The refusal of harmless macros stays, and one that stores the time plus an interval is now refused too. And an edited hook has new ids for all its statements, so those that had run do so again. No fix was tried for that: the ids would have to go by single statements.

**Cost.** Other ways of storing a stamp, such as `concat` or a `MERGE`'s `INSERT`, are still refused.

**Tests.** `test_a_retry_runs_hooks_that_choose_no_rows_by_a_stamp`, `test_the_advice_for_a_refused_hook_adds_no_rows_twice`, `test_a_retrys_post_hook_keeps_rows_whichever_way_they_were_stamped`,
`test_a_retry_keeps_rows_that_a_hook_prunes_in_two_steps`. Expected to fail: `test_a_retry_runs_a_macro_that_logs_the_id_and_deletes_by_no_stamp`, `test_the_advised_edit_repeats_no_earlier_statement_of_that_hook`.
