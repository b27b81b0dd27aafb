# A `DELETE` read declared text as values

**Showed.** With `ref` declared as `VARCHAR`, `WHERE ref = '1:10'` found one row in a query, and deleted `01:10` and `1:10:00` too.

**Cause.** An edit's table kept the notes on inferred text from its log, whatever was declared.

**Fix.** They are dropped if the columns are declared, as for a query.

**Tests.** `test_a_delete_takes_only_the_rows_that_a_query_of_its_declared_table_finds` in `tests/warehouse/test_edit_names.py`.

**Found by** independent testing of answers in plain use, at 50d8d599.
