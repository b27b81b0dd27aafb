# A cross join was hidden from the table that links its sides

**Showed.** `(SELECT ... FROM a CROSS JOIN b) pairs JOIN c ON ...` made every pair of `a` and `b`, although `c` has a key with each.
So did a cross join below a right or a full join.

**Cause.** [Joins were reordered](joins-that-lacked-a-key.md) only within one tree of inner joins.

**Fix.** If each side has a key with another table, the steps above the cross join are divided between its sides, which then join that
tree (`hidden_sides` in `rules/filters.rs`). An outer join whose padding those keys drop counts as an inner or a left one.

A column that may fail goes to its side too. It would then see rows that had no pair, if the other side is empty. So a subquery first looks for a row of that side
which meets its conditions, at the cost of a second scan. At first it left out the conditions that may fail, and `WHERE s * 2 > 100` failed a query that had passed
(`test_the_key_of_a_cross_join_does_not_fail_on_rows_without_a_pair`). It still leaves out those that only a third table's key implies.

**Open.** A step that uses both sides at once cannot be divided. Nor can a condition that may fail, or such a column if the sides are generated, may vary or share a condition. That is a known issue.

**What failed.** Such steps were written out in terms of the sides' columns, and put after the joins. That also took apart a subquery
that joins two small tables by `BETWEEN`. A million rows then met 100 rows of each side before the range was tested, and a job of half a
second gave no answer in 20. The rewrite knows no sizes, and the stage planner never goes back to a join without a key, so it was undone.
A real fix must let the stage planner price that join (`test_a_subquery_that_joins_small_tables_by_a_range_is_not_taken_apart`).

**Cost.** None to speak of.

**Test.** `test_a_cross_join_in_a_subquery_is_not_made_in_full` in `tests/sql/test_join_plans.py`.

**Found by** reading the planner.
