# A query of `pg_catalog` had other arithmetic

**Showed.** `SELECT 9223372036854775807 + 1, current_user` gave the least integer. Beside `current_user`, `7 / 2` was 3 in any dialect, and `0.1 + 0.2` a double.

**Cause.** Such a query needs no worker, and was run by a bare DataFusion.

**Fix.** It gets our functions and checked arithmetic. What the dialect decides is refused there: `/`, and anything else that computes a fraction. To run it as a job was rejected, since drivers ask for `version()` as they connect,
when there may be no worker, and our parser refuses much of what they send.

**Cost.** `SELECT 0.5, current_user` must be two queries.

**Test.** `test_a_query_of_the_catalog_or_the_session_computes_as_any_other_or_fails`.
