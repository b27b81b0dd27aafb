# A left join made all its pairs only to drop them

**Showed.** `a LEFT JOIN b ON b.k = a.k WHERE b.k IS NULL` would have taken hours with a million rows of one key on each side.

**Cause.** The filter came after the join, which made every pair.

**Fix.** If the ON compares the tested column, the join becomes an anti join. If not, a pair may have a NULL there too. A mark join then
finds the rows without a match, and a left join makes only the pairs with that NULL (`rules/unmatched_rows.rs`).

**Cost.** The second form reads `b` twice. So it is not used if `b` may vary or has an aggregate or an outer join, or if the ON has a
subquery. Those, and a `FULL JOIN`, [came later](a-full-join-made-pairs-only-to-drop-them.md).

**Tests.** `test_a_left_join_for_its_unmatched_rows_does_not_pair_the_rows_of_a_hot_key` and
`test_a_left_join_for_its_nulls_keeps_the_pairs_that_have_them` in `tests/sql/test_join_plans.py`.

**Found by** trying hot keys in everyday joins.
