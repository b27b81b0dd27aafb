# Plain windows were refused, and a sort of no rows could panic

**Showed.** `row_number() OVER (ORDER BY uuid)` failed with "Cannot run range queries on datatype: Binary", and so did structs.
`lag(x, 1, x)` was refused. A window or a sort by a column of untyped NULLs failed with "an operator panicked".

**Cause.** The default frame is a `RANGE`, for which DataFusion wants a type that it can add to. Our `lag` knew only a constant
default. And DataFusion's table of distinct values, which the sort uses for ranks, panics for some types if it is empty.

**Fix.** Over such a type, a `RANGE` without offsets becomes `GROUPS`, which means the same. A default may be a column, which
gets one type with the values. The sort skips an empty column.

**Cost.** A stage's plan is encoded differently, so workers and the coordinator must be of one build, as ever.

**Tests.** `test_a_window_may_be_ordered_by_any_type_that_sorts`, `test_the_default_of_lag_and_lead_may_be_a_value_of_the_row` and
`test_a_task_may_have_no_rows_to_sort` in `tests/sql/test_window_frames.py`.

**Found by** reviewing and testing the engine after 63ed452.
