# A full join made all its pairs only to drop them

**Showed.** `a FULL JOIN b ON a.k = b.k WHERE a.k IS NULL OR b.k IS NULL`, the usual way to reconcile two tables, would have taken hours
with a million rows of one key on each side. So would a left join to groups, to an outer join or to a `LIMIT`.

**Cause.** [The rewrite for left joins](a-left-join-made-pairs-only-to-drop-them.md) knows one test of one side. It runs while filters move,
so that its two copies of a side may come to differ, and it must leave out a side that may vary.

**Fix.** If a condition is false once all its tests for NULL are, the join becomes a union of anti joins, and of inner joins on the rows
that have such a NULL (`rules/null_tests.rs`). The condition stays above. This is the last rewrite, so the copies of a side are equal,
and one that may vary is stored.

**Cost.** A full join reads each side twice if its ON compares the tested columns, and otherwise up to four times, hot key or not. A side
that is costly is stored instead. A join stays whole if a side is grouped by its keys, if its ON calls `random()`, or if it has over
500 operators below it.

**Open.** An OR of tests on two joins stays above the second, and the first makes its pairs. That is a known issue.

**Tests.** `test_no_outer_join_for_its_unmatched_rows_pairs_the_rows_of_a_hot_key`, `test_an_outer_join_for_its_nulls_gives_each_row_once`
and the one after it, in `tests/sql/test_join_plans.py`.

**Found by** trying hot keys in everyday joins.
