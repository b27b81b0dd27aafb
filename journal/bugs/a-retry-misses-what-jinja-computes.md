# A retry misses what Jinja computes

**Showed.** A stamp that passed a filter, such as `invocation_id | replace('-', '')`, lets a retry's post-hook empty the table, and one
in milliseconds doubles a hook. A project's own strategy goes on with stored rows that are older than a later run's, or than its
pre-hooks. A model that asks its table by `run_query` is computed from the half-changed one.

**Cause.** The adapter sees only rendered text, and what `run_started_at` itself has returned.

**Fix.** There are three.

- A retry renders the node's text and each hook once more, with the first try's id and time, and takes the words that differ for stamps. That rendering
  sends nothing: its queries get the answers of the real one. Searching templates saw the filters too, but [did more harm](a-retry-knew-one-spelling-of-its-time.md).
  At first a word was left out if the tracing of `run_started_at` knew any part of it, which missed milliseconds, since they begin with the seconds.
- The ids of a strategy's statements stem from the model's text, the jobs of its pre-hooks and its table's last change by others. If one differs, the rows are computed
  anew. The retry fails instead if the strategy has changed that table, or when it comes to another that it has changed.
- The ids of a change of columns stem from what the model's queries of its table returned, and a retry that gets other answers fails. That covers a
  backfill under `append_new_columns`. Comparing the model's text instead would have refused every edit.

Earlier, the tracing moved a time that is cut to midnight by the gap between the tries. Such a time is no longer traced.

**Cost.** One more query for each model with a strategy of its own. A node keeps its queries' rows until it ends. A half-done strategy is no longer
resumed after a pre-hook or a `run_query` that writes again, even to a log.

These left holes, each with its page: [stamps that no text shows](a-retry-pruned-rows-with-an-inherited-stamp.md), [a strategy's watermark](a-retry-went-by-a-moved-watermark.md)
and [a source of the model's name](a-retry-took-a-source-for-its-model.md).

**Tests.** `tests/dbt_adapter/test_computed_in_jinja.py`.

**Found by** independent testing of the second fixes, at be84561b.
