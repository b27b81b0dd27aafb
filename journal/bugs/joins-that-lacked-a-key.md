# Some joins of three tables paired nearly all rows

**Showed.** None of these ended on 300,000 rows: `a CROSS JOIN b JOIN c ON a.id = c.id AND b.id = c.t::INT`;
`a JOIN b ON a.g = b.g JOIN c ON c.id = a.id AND c.id = b.id`, and the same with `c.n = b.n`, where `g` has three values; and
`a JOIN b ON a.g = b.g AND a.id IS NOT DISTINCT FROM b.id`.

**Cause.** A join whose ON may fail was never taken apart. The cost of the written order counted on `a.id = b.id`, which only a
reordered join was given. Every key was assumed to have as many values as its table has rows. And a join's keys either all take
NULLs for equal or none does.

**Fix.** An ON above a cross join is treated as its WHERE. A tree that lacks an implied key is built anew. The order uses the
ranges of integers and dates in Parquet statistics. IS NOT DISTINCT FROM gives a key in which a value stands for NULL.
In `a CROSS JOIN b LEFT JOIN n ON n.id = b.n JOIN c ON ...`, the left join is made with `b` alone, so that `c` can come before `a`.

**Cost.** A join with that last key hands no runtime filter to a scan. As before, the written order stays where nothing tells that a key has
few values, and a cross join stays if a left join whose ON may fail lies between it and its keys. Subqueries [came later](a-cross-join-was-hidden-from-its-keys.md).

**Tests.** `test_no_join_has_only_a_key_with_few_values_if_that_can_be_helped` and
`test_a_cross_join_below_an_outer_join_is_not_made_in_full` in `tests/sql/test_join_plans.py`, and
`test_a_condition_that_may_fail_still_keeps_a_join_from_pairing_all_rows`.

**Found by** reviewing and testing the engine after 63ed452.
