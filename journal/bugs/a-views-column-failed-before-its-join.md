# A view's column failed for rows that a join excludes

**Showed.** A view had `amount::INT AS n`, and a join to it kept only the rows whose amount is a number. The job failed on "n/a" all the same,
although it passed with the cast written after the join.

**Cause.** A subquery's columns are computed before it is joined.

**Fix, in part.** `rules/late_casts.rs` moves a plain cast of text above the joins, once conditions have found their places, unless one of those uses it
(`test_a_cast_in_a_view_does_not_fail_on_rows_that_a_join_excludes`). So the text is shuffled in place of its value, and is cast for each joined row. That cost was not measured.

A value that is computed from such a cast, or by an exact division by a column, is moved likewise. Its operands go through the joins as one struct in the column's place, so no
operator comes between them, and the struct is NULL where an outer join pads.

**Open** for any other column that may fail, such as one of `trim(amount)`, whose text may be long, for one that a condition uses, and for one that cannot be NULL. Commit 4bd18a2 made such a column NULL where it fails, and had a second column carry the error through the joins. It gave no wrong
answer in 2,695 queries. But joins were no longer reordered past a column as plain as `credit * 100`, so everyday queries hung, and three
generated queries failed that had passed, for a cause that was not found. That was worse than the clear error, so it was undone. The hang
probably came from an alias that `Graph::add` does not see through.

**Tests.** `test_a_column_of_a_view_does_not_fail_on_rows_that_a_join_excludes` in `tests/sql/test_excluded_rows.py`, and the one before it.
`test_any_column_of_a_view_spares_the_rows_that_a_join_excludes` is expected to fail.
`test_joins_are_reordered_past_a_computed_column_of_a_view` in `tests/sql/test_join_plans.py` guards against the hang.

**Found by** reviewing and testing the engine after 63ed452. The testing of the fix found the hang.
