# More namesakes emptied a table

**Showed.** `EXISTS (SELECT 1 FROM archive.orders WHERE archive.orders.id = orders.id)` held for all rows in `DELETE FROM sales.orders`, and in a clause of `MERGE INTO orders`.

**Cause.** The nearest table wins. [The check](a-namesake-in-another-schema-emptied-a-table.md) wanted the outer one in `public`, and did not know the schema of a `MERGE`'s table.

**Fix.** The name is ambiguous whatever the outer schema. A `MERGE`'s table keeps its schema, as a `DELETE`'s does.

**Test.** `test_a_namesake_in_another_schema_does_not_empty_the_table`.

**Found by** independent testing of the fixes in 0eefcb39.
