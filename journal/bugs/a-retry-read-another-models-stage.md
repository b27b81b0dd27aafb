# A retry read another model's stage

**Found** by independent testing of the fixes to the clients, at 634d028c.

**Showed** as `east` holding the rows of `west`. The pre-hook of each replaced one staging table.

**Cause.** Of the commits after a hook that it passed over, the retry looked only for a `RESTORE`.

**Fix.** It fails after any that may have undone the hook, and after a job that has replaced its view: see [the rule](../resuming-a-dbt-node.md).

**Cost.** Hooks that each update or delete their own rows of one table stop a retry too.

**Tests.** `test_a_retry_does_not_build_a_model_from_the_stage_of_another`.
