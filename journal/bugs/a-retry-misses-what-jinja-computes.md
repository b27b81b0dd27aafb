# A retry misses what Jinja computes

**Showed.** A stamp that passed a filter, such as `invocation_id | replace('-', '')`, lets a retry's post-hook empty the table, and one
in milliseconds doubles a hook. A project's own strategy goes on with stored rows that are older than a later run's, or than its
pre-hooks. A model that asks its table by `run_query` is computed from the half-changed one.

**Cause.** The adapter sees only rendered text, and what `run_started_at` itself has returned.

**Fix.** None yet. Searching templates saw the filters, but [did more harm](a-retry-knew-one-spelling-of-its-time.md). One case that
the tracing had caused is mended: a time that is cut to midnight was moved by the gap between the tries, and is no longer traced.

**Tests.** `tests/dbt_adapter/test_computed_in_jinja.py`. All but the first two are expected to fail.

**Found by** independent testing of the second fixes, at be84561b.
