# A retry misjudged a strategy's last statement

**Found** by reading the dbt adapter, at 27b68234.

**Showed** in two ways, with a project's own strategy of several statements. If the last one read a scratch table that another model had filled since, the retry loaded that model's rows, with exit 0.
If it wrote another table, such as a watermark, every retry failed with "has no record of that", although the rows were there.

**Cause.** The last statement gets the model's own job id. It took a path without the check that passed-over work still stands, and that id was looked for in the model's table.

**Fix.** It is checked like the others. Once it has committed, the strategy's earlier jobs also count as the table's record.

**Tests.** `test_a_retry_of_an_own_strategy_does_not_load_what_another_model_has_staged`, `test_a_retry_finishes_an_own_strategy_that_ends_with_another_table`.
