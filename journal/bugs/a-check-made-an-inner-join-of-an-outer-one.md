# A check of inferred text made an inner join of an outer one

**Showed.** `LEFT JOIN payments ... WHERE amount IS NULL` gave no row, with exit 0, if that column of a CSV file had one `NA`. A `DELETE` or a `MERGE` with such a join missed its rows.

**Cause.** The test is wrapped in `agreed`. A function of ours counted as strict if its column was named for its argument, which has nothing to do with NULLs. So the optimizer
took the condition to drop every padded row.

**Fix.** Only the six operators of arithmetic count as strict, and a test shows that they are.

**Cost.** An outer join stays one under a condition that has another of our wrappers. That was not timed.

**Tests.** `test_an_outer_join_keeps_its_unmatched_rows_under_a_test_of_text_that_looks_like_numbers`, `test_an_edit_finds_the_rows_that_an_outer_join_leaves_unmatched`
and `test_the_functions_that_count_as_strict_give_null_for_any_null`, in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of the queries, at 31fb1c37.
