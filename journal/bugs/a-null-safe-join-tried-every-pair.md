# A join that spelled out that NULLs are equal tried every pair

**Showed.** `ON a.k = b.k OR (a.k IS NULL AND b.k IS NULL)` gave no answer in a minute for two tables of 500,000 different keys.

**Cause.** An OR is no key.

**Fix.** None that held. It is a known issue, and `IS NOT DISTINCT FROM` avoids it.

**What failed.** Where the OR was a whole condition, it was turned into `IS NOT DISTINCT FROM`. That broke jobs that had worked, in three ways.
A column of three values became the only key of a first join, which the stage planner never moves. Beside an ordinary key it became a computed
key, which the planner takes for unique, so a bad order stayed. And a value such as `10 / a.k` was computed for rows that another condition excludes.

Letting such a table wait for an ordinary key mended only the first, so all of it was undone. A real fix must first let
`join/order.rs` move and price a join whose NULLs are equal.

**Cost.** None.

**Tests.** `test_an_equality_that_spells_out_its_nulls_is_a_key`, which is expected to fail, and the three after it, in `tests/sql/test_join_plans.py`.

**Found by** the testing of everyday SQL, at 87c7c20.
