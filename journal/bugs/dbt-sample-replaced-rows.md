# `dbt run --sample` replaced a model's rows by their sample

**Showed.** A batch lost the rows outside the sample's hours, an aggregate merged the sample's count, and a snapshot took every other key for deleted.

**Cause.** `--sample` filters each `ref` and `source` by its time, and the strategies believed it, as they [had believed `--empty`](dbt-empty-deleted-batches.md).

**Fix.** One rule decides for both flags. An incremental model or a snapshot that an earlier run has built keeps its rows, and the log says so. A first build or a full refresh holds the sample, with all its batches.
dbt's own suite demands that a `table` becomes its sample.

| Option | Against |
|---|---|
| Fail the model | A second `dbt build --sample` would skip all that follows a snapshot, which has no full refresh |
| Only append the sample's rows | The next run would go on after the sample's latest time, and never load the rows before it |

**Cost.** A later sample adds nothing to such a model without `--full-refresh`.

**It caused** another bug: [a retry spared a half built sample, and succeeded](a-retry-spared-half-a-sample.md).

**Tests.** `test_a_run_with_a_sample_changes_no_row_of_an_incremental_model_or_a_snapshot`, `test_a_first_build_and_a_full_refresh_hold_the_whole_sample`.

**Found** with the same fault of `--empty`.
