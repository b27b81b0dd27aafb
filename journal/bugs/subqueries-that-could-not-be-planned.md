# Nested NOT IN and a median with a subquery could not be planned

**Showed.** Nine nested NOT IN took over 40 s to plan. `median(abs(x - (SELECT median(x) ...)))` failed.

**Cause.** Each NOT IN held three copies of its subquery, and pushdown copied those to the other side of its join. Windows
that share a sort were merged after only the upper one had been given its subqueries' values.

**Fix.** NOT IN has two copies, and its test is not copied across a join. A window with a subquery is not merged.

**Cost.** Planning still doubles with each level. Such a median sorts twice.

**Tests.** The last two of `tests/sql/test_optimizer.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
