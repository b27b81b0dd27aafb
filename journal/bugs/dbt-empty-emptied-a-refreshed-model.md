# `dbt run --empty` emptied an incremental model with `full_refresh=true`

**Found by** the tester of the latest fixes.

**Showed.** The model had no rows afterwards, although the guide says that `--empty` changes none of an incremental model's. `--sample` left only the sample.

**Cause.** A full refresh replaced the table before any rows were spared, whether the command or the model's settings had asked for it.

**Fix.** Under those flags, only the command's `--full-refresh` replaces an incremental model's table.

**It caused** another bug: [a run with `--empty` failed on a renamed column of a refreshed model](dbt-empty-refused-a-renamed-column.md).

**Tests.** `test_a_model_that_is_always_refreshed_is_spared_unless_the_command_asks_for_that`.
