# A recursion that started from no rows ran no round

**Showed.** With an empty first branch, `... UNION SELECT count(*) FROM r` gave no rows. DuckDB gives 0 and 1.

**Cause.** The planner ended at the first empty round, even if that was the first branch. An aggregate or an outer join makes rows of none.

**Fix.** The repeated branch always runs once.

**Cost.** One round more for such a query.

**Test.** `test_a_recursion_that_starts_from_no_rows_runs_one_round` in `tests/sql/test_names.py`.

**Found by** reviewing and testing the engine after 63ed452.
