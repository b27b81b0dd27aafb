# Quotients of integers passed as fractions

**Showed.** `SET rate = late / total` stored 0.0 for a quarter, and `round((SELECT sum(n) / count(*) ...), 2)` was 3 for 3.5. So with `DISTINCT ON`,
`median`, `lag`, `coalesce(x / y, 0.0)` and a `WITH` query that is computed once.

**Cause.** [The check](../quotients-of-integers.md) listed the functions that pass a fraction on, and those that expect one. It never saw the writer's
cast, a scalar subquery, or what lay behind the stand-in of a `WITH` query.

**Fix.** It goes by types: a function that gives a number passes a fraction on, and one that gives a fraction expects it. The lists now hold the
exceptions, such as `count` and an index. An integer that goes to a column of fractions is checked as if its cast were written, in any statement that
writes.

**Cost.** More sound queries are refused, and need `//`.

**Tests.** `test_a_quotient_of_integers_is_not_stored_as_a_fraction` and `test_no_statement_stores_a_quotient_of_integers_in_a_column_of_fractions`,
in `tests/warehouse/test_stored_values.py`. Also `tests/sql/two_readings.toml`.

**Found by** independent testing of the edits and of the queries, at 31fb1c37.
