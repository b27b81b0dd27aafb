# Each round of a recursion drew a `WITH` query anew

**Showed.** One row of a `MATERIALIZED` query with `random()` had five values in five rounds.

**Cause.** Only what was written twice was stored. A round fused the query with its own join, in a new stage with a new seed.

**Fix.** The parts of a round that do not depend on the last one are stored too, if they may vary or are `MATERIALIZED`.

**Tests.** `test_a_materialized_query_is_drawn_once_for_all_rounds_of_a_recursion`, in `tests/sql/test_planned_meaning.py`.

**Found by** independent testing of the queries, at 31fb1c37.
