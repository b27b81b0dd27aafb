# A correlated subquery gave one result to outer rows that only looked alike

**Showed.** `(SELECT id FROM u WHERE u.k = t.k ORDER BY random() LIMIT 1)` chose the same row for all outer rows of one key, and
`(SELECT random() + t.i * 0)` drew once for all. An outer -0.0 became 0.0.

**Cause.** A subquery is joined to the distinct values of the outer columns that it uses, and its draws were made before that.

**Fix.** `subqueries/alike_rows.rs` gives the outer rows a column that tells them apart, and makes the subquery use it: a
`uuid()` if it draws, and the bits of a float that it does more with than compare. The outer rows are then computed
once. A first fix carried only the sign of zero, which no CASE could put back inside a list. Now `float_bits` turns each float in a
struct or a list into an integer, which grouping keeps, and the subquery turns it back. An outer interval was refused with a message about GROUP BY, and now travels as its bytes too, so that a month stays
apart from 30 days.

**Cost.** A subquery that draws reads its matching rows once for each outer row. It is refused if it is nested in another
correlated one.

**Tests.** In `tests/sql/test_computed_once.py`: `test_a_correlated_subquery_is_computed_for_each_outer_row` and those after it.

**Found by** reviewing and testing the engine after 63ed452.
