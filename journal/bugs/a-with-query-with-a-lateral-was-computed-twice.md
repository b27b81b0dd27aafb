# A WITH query with an `unnest` or a LATERAL was computed anew for each use

**Showed.** With `FROM sales, unnest(parts)` under a sum of doubles, `total IN (SELECT total FROM shops)` missed rows. A `random()` in such
a query was drawn for each use. So was one in a WITH query that used the outer row of a subquery, and with a sum of doubles there, the same IN found 201 shops of 500.

**Cause.** A query that uses an outer row cannot be computed once, and was left alone. A LATERAL's use of its own left side was taken for
such a use.

**Fix.** `outer_columns` in `fixes/copied_ctes.rs` counts only what comes from outside the query. One that does use an outer row, may
vary, and is used twice, was at first refused, and with it plain queries such as the range of each customer's last three orders. Now
`subqueries/correlated_ctes.rs` separates it into rows and conditions once, and all uses read those rows.

**Cost.** Those rows are stored, as are those of a query with a LATERAL. It is still refused if its sort is seen, if it depends on a query
further out, or if its copies have come to differ, as a draw, a subquery of its own or a use of its order makes them.
Any sort was refused at first. That check now comes after the unseen ones are dropped (`test_a_with_query_whose_order_is_not_seen_may_be_used_twice`).

**Tests.** In `tests/sql/test_computed_once.py`: `test_a_with_query_that_has_a_lateral_draws_once` and the five after it.

**Found by** reviewing and testing the engine after 63ed452.
