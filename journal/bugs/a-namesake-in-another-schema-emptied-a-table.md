# A namesake in another schema emptied a table

**Showed.** `DELETE FROM orders WHERE EXISTS (SELECT 1 FROM archive.orders WHERE archive.orders.id = orders.id)` took every row. `public.orders.id`
was refused there.

**Cause.** The nearest table of that name won, as in DuckDB. An edit's table had only an alias.

**Fix.** That name is ambiguous if a query further out has the table of the default schema. The table of a `DELETE` or an `UPDATE` keeps its schema.

**Cost.** That of a `MERGE` still needs an alias.

**Tests.** `test_a_delete_of_archived_orders_does_not_empty_the_table` and `test_an_edit_may_name_its_table_with_its_schema` in
`tests/warehouse/test_edit_names.py`.

**Found by** independent testing of answers in plain use, at 50d8d599.
