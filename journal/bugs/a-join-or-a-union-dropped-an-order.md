# A subquery's order was lost in a join, a UNION ALL or an unnest

**Showed.** `(SELECT ... ORDER BY total) UNION ALL SELECT 'all', ...` came unsorted. `FROM sorted JOIN names ... LIMIT 3` gave other
rows than the first three, and `array_agg` over such a join was in no order. So was `row_number() OVER (ORDER BY (SELECT NULL))`.
The standard allows all that, but DuckDB keeps the order, and reports rely on it.

**Cause.** [The sort's keys](a-subquerys-order-was-dropped.md) were carried only through steps with one input.

**Fix.** They are carried through joins, and through a `UNION ALL` behind the number of their branch. A call that depends on the
order gets them as before, and the rows are sorted by them again under a `LIMIT` and in a `SELECT`'s result.

**Cost.** Such a query has one more sort. A `COPY` has not, since a table's rows have no order. The order is still lost in a
`DISTINCT` and a `GROUP BY`, where DuckDB too keeps it only on one thread.

**Tests.** `test_a_subquerys_order_holds_through_a_join_a_union_all_or_an_unnest` in `tests/sql/test_names.py`.

**Found by** reviewing and testing the engine after 63ed452.
