# Everyday forms with JSON's arrows, lists and subqueries were refused

**Showed.** `j ->> 'k' IN (SELECT ...)`, and an arrow before `ANY` or `IS DISTINCT FROM` or after `LIKE`. `LATERAL unnest(l)`.
`k IN ((SELECT ...), (SELECT ...))`. The first items of two `array_agg`s with different orders. Two aggregates that differ only in the subquery of an `ALL`.

**Cause.** The parser binds an arrow too loosely, and our correction knew only some of the operators around it. It knows `unnest` only without
`LATERAL`, and takes any `IN ((SELECT` for a query. `array_agg(...)[1]` became `nth_value`, which needs sorted rows. And the subquery of an `ALL` was
left out of an aggregate's name.

**Fix.** Arrows are corrected in the same walk as other operators, so that an AND which `IS DISTINCT FROM` has taken in still finds its place. The
others are respelled, or named in full. The first item of a sorted list is `first_value`. That at first took the name of the same
`first` beside it, which was then refused, so it is now named for the list and its subscript.

**Cost.** Such an item has another column name, unless it has an alias.

**Tests.** `test_an_arrow_takes_its_nearest_operands` and the one after it, in `tests/sql/test_names.py`.

**Found by** the testing of SQL.
