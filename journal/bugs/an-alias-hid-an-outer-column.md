# An alias hid an outer column

**Showed.** In a subquery, `SELECT k AS v ... HAVING sum(w + v) > 22` added `k`, where DuckDB and PostgreSQL add the outer row's `v`. So did a
computed key of `GROUP BY`. The other way round, a subquery in `ORDER BY` took the outer column where DuckDB takes the alias.

**Cause.** Every clause after the SELECT list was offered all its aliases. Other systems show none to an aggregate or to a computed key. And
DataFusion shows none to a subquery, so it went on to the column.

**Fix.** In those three places, a name that is both an alias and an outer column is ambiguous.

**Cost.** Such a query must write the column with its table, or choose another alias.

**Tests.** `test_a_name_that_may_be_an_alias_or_an_outer_column_is_refused` in `tests/sql/test_names.py`.

**Found by** reading how HAVING is bound.
