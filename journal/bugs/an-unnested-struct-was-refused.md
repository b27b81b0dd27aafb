# The `unnest` of a struct was refused in a subquery or a view

**Showed.** `FROM (SELECT id, unnest(address) FROM t)` was refused, though it had run before
[its fields were found to be missed](names-that-missed-their-match.md). In a result, `ORDER BY ALL` passed over the last columns.

**Cause.** Names are bound before anything is planned, and only a type tells how many columns such an item is, and their names.

**Fix.** Binding has the argument planned alone, over its SELECT's `FROM` and the `WITH` queries in sight. If it is a struct, the item is
written out as its fields. The answer is kept for each call, or a chain of views would be planned twice at each level.

**Not mended.** An argument that needs an outer row or the `GROUP BY` cannot be planned alone, and one that draws cannot be copied. Those
are still refused wherever a name or a position could miss a field.

**Cost.** The columns are named `city`, as in DuckDB, and no longer `t.address.city`, also in the table that a COPY writes.
Each `unnest` in a SELECT list has its input planned once more.

**Tests.** `test_the_fields_of_an_unnested_struct_are_columns`, the one after it, and
`test_a_position_never_counts_an_unnested_struct_as_one_column` in `tests/sql/test_names.py`.

**Later.** Writing out the fields dropped `recursive := true`, and copied a subquery for each field, so one that draws gave fields of
different draws. Neither is written out now. The cases `fields_of_fields` and `fields_of_a_subquery` of
`test_a_name_that_would_miss_what_it_is_meant_for_is_refused` show it.

**Found by** reviewing and testing the engine after 63ed452.
