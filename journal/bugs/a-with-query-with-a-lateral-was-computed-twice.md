# A WITH query with an `unnest` or a LATERAL was computed anew for each use

**Showed.** With `FROM sales, unnest(parts)` under a sum of doubles, `total IN (SELECT total FROM shops)` missed rows. A `random()` in such
a query was drawn for each use. So was one in a WITH query that used the outer row of a subquery.

**Cause.** A query that uses an outer row cannot be computed once, and was left alone. A LATERAL's use of its own left side was taken for
such a use.

**Fix.** `outer_columns` in `fixes/copied_ctes.rs` counts only what comes from outside the query. One that does use an outer row, may
vary, and is used twice, is refused.

**Cost.** That refusal, also where a LIMIT has no ties. Such a query with a LATERAL is now stored, as any other is.

**Tests.** In `tests/test_computed_once.py`: `test_a_with_query_that_has_a_lateral_draws_once` and the three after it.
