# A run with `--empty` left a stage filled

**Found by** the tester of that fix: [a spared model's hooks write nothing](dbt-empty-ran-half-a-hook.md).

**Showed.** A `run_query` in a model's text filled a stage, and its post-hook cleared that. `--empty` ran only the first, and the next run appended those rows twice.

**Cause.** A macro of the materialization decided whether to spare a model, and dbt renders the model's text before that.

**Fix.** The session decides, at the node's first write or as its build begins. The text of a spared model writes nothing either.

**Not chosen:** to fail a spared model whose text has written. The stage would be filled by then.

**What is left.** `on-run-start` or another model may fill the stage. Nothing tells that from a write that the run needs, and running the hook would clear rows that no model has loaded.
`test_a_stage_that_on_run_start_fills_is_not_doubled_by_a_run_with_empty` is expected to fail.

**Tests.** `test_the_text_of_a_spared_model_fills_no_stage_that_its_hook_would_clear`.
