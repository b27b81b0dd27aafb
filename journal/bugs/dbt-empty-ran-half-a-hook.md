# `dbt run --empty` ran half of a hook, and doubled its rows

**Found by** the tester of the latest fixes.

**Showed.** A post-hook deleted a dimension's row for "unknown" and inserted it again. After `--empty` the row was there twice. A hook that moves rows to an archive likewise copied them and left them in place.

**Cause.** [An earlier fix](dbt-empty-deleted-batches.md) left out only the statements that remove the model's rows. Those around them count on that removal.

**Fix.** If `--empty` or `--sample` spares a model's rows, its hooks and its header write nothing. A first build and a full refresh have no rows to spare, and run them all.

**Not chosen:** to leave out all writes to the model, and run the others. The archive would still get its rows twice.

**Cost.** Under those flags a model that has a table fails if it reads a stage that its pre-hook makes and its post-hook drops.

**It caused** another bug: [a run with `--empty` left a stage filled](dbt-empty-left-a-stage-filled.md).

**Tests.** `test_no_hook_of_a_model_whose_rows_are_spared_runs_by_half`, `test_the_hooks_of_a_first_build_run_under_empty`.
