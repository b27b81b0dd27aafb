# A subquery's order was dropped under an aggregate

**Showed.** `SELECT array_agg(id) FROM (SELECT * FROM t ORDER BY v)` was not in the order of `v`, as it is in PostgreSQL
and DuckDB. Nor was `row_number() OVER ()`, or what DISTINCT ON kept.

**Cause.** The sort was dropped on purpose, since a cluster keeps no order between stages.

**Fix.** `dialect/subquery_order.rs` carries the sort's keys up as columns, and makes them the order of each call that
depends on one and has none.

At first it missed a DISTINCT ON with an ORDER BY of its own, whose ties the subquery's order now decides, and a `RANGE`
over the whole partition.

**Cost.** Such a call now sorts. A `WITH` query that is stored for several uses is stored with its keys, and sorted again
where that shows. Joins and UNIONs [came later](a-join-or-a-union-dropped-an-order.md).

**Tests.** `test_what_depends_on_the_order_of_its_rows_gets_that_of_a_sorted_subquery` and
`test_everyday_uses_of_names_and_orders_are_answered` in `tests/sql/test_names.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
