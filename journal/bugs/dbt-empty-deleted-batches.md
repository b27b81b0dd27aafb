# `dbt run --empty` deleted a model's batches

**Found by** the tester of writes.

**Showed.** A microbatch model lost the rows of each batch that ran. So did a project's own strategy, an aggregate merged a count of 0, and a snapshot took every key for deleted.

**Cause.** `--empty` gives each `ref` and `source` a `LIMIT 0`, and the strategies believed it.

**Fix.** Under that flag an incremental model appends no rows in place of its strategy, and a snapshot has no changes. Columns are added, but none is dropped, and a hook's removal of the model's rows is left out. An independent tester found those two, by a pivot and by a hook that follows a source's deletions. dbt's own suite demands that a `table` becomes empty.

**Cost.** `--empty` no longer checks the strategy's SQL.

`--sample` had [the same fault](dbt-sample-replaced-rows.md).

**Tests.** `test_a_run_with_empty_changes_no_row_of_an_incremental_model_or_a_snapshot`.
