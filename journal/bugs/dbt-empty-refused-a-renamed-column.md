# A run with `--empty` failed on a renamed column of a refreshed model

**Found by** the tester of that fix: [`full_refresh=true` is spared too](dbt-empty-emptied-a-refreshed-model.md).

**Showed.** A model with `full_refresh=true` whose column had been renamed failed under `--empty` with "no column named old". A real run worked.

**Cause.** Once spared, it was appended to by its table's columns, which such a model need not keep.

**Fix.** It gains its new columns, so that later models find them, and loses none. The empty append reads the table itself, so a column may change its type too.

**Tests.** `test_a_model_that_is_always_refreshed_may_change_its_columns_under_empty`.
