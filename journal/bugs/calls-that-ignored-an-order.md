# Calls that ignored the order of their rows

**Showed.** `any_value` did not give the first value of a sorted subquery, and as a window it ignored its own `ORDER BY`. A running sum or a
`first_value` with `ORDER BY (SELECT NULL)` ignored the subquery's order. `grouping(k)` beside `array_agg` over such a subquery was refused.

**Cause.** DataFusion's `any_value` takes no order. A constant order was dropped only from calls that need no frame, or the whole one. And
the projection that hides [the sort's keys](a-subquerys-order-was-dropped.md) asked for a hidden column of the aggregate, which a later step removes.

**Fix.** Wherever it has an order, `any_value` becomes `first_value` that passes over NULLs. A constant order is dropped from every frame of
`ROWS`. An aggregate gets no such projection, since it shows no keys.

**Not mended.** Nothing orders the items of an `unnest`, so a window without `ORDER BY` scatters them once its key is split. Their position
alone would be a worse key, since it interleaves the lists of rows that tie, and rows have no identity to put before it.

**Cost.** Such an `any_value` now sorts.

**Tests.** `test_what_depends_on_the_order_of_its_rows_gets_that_of_a_sorted_subquery` and the one after it in `tests/sql/test_names.py`.

**Found by** reviewing and testing the engine after 63ed452.
