# A model read its own table after its columns had changed

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as 1200 cents for 12.34.

**Cause.** The model's query was a subquery of the last statement.

**Fix.** If columns will change, the rows are stored first. So a model that fails no longer drops a column either.

**Cost.** Those rows are written twice.

**Tests.** `test_a_model_reads_its_table_as_it_was_before_the_change_of_schema`, `test_a_model_that_fails_changes_no_column`.
