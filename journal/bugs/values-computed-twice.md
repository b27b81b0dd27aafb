# One value was computed twice, and came out differently

**Showed.** `WHERE total = (SELECT max(total) FROM shops)` found no row. A `uuid()` that was selected twice was two. A macro
drew its argument at each use, and HAVING drew an alias again. The other way round, all rows of one `unnest` shared a
`uuid()`, and two `sum(random())` were one. Two calls over one named window drew two orders.

**Cause.** `may_vary` listed what varies, and missed sums of doubles and aggregates that depend on order. A task evaluated a
column each time that it was chosen. Calls were told apart only by their SELECT.

**Fix.** `may_vary` lists what repeats, and the rest is computed once, for the rows and columns that some use wants. A task
evaluates each column once. A call is labelled with its place in the script, and drawn after an `unnest`. Where the parser
would copy a call, the query is refused with the way out. An aggregate's argument that draws is named by its labels.
Correlated subqueries have [a page of their own](outer-rows-that-looked-alike.md).

**Cost.** Those refusals.
A view with a sum of doubles that is used twice is stored, and no runtime filter reaches into it.
A subquery that needs such outer rows twice is refused if they are also correlated.

**Tests.** `tests/sql/test_computed_once.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
