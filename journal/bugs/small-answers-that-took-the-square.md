# Queries with small answers took the square of their rows, and in effect never ended

**Showed.** Each of these ran for over 30 s on at most 600,000 rows: `EXISTS (... b.k = a.k AND b.id <> a.id)` with a hot key, a
`BETWEEN` join in which one interval covers the others, and a running `median`.

**Cause.** A semi join tested every pair of a key. The range join began at the first interval that could reach a row, and looked
at all after it. The median's accumulator went through its whole frame for each row.

**Fix.** If one inequality is all that a semi, anti or mark join asks of its right side, each task keeps only the least or the
greatest value of each key ([`extremes.rs`](../../crates/planner/src/join/extremes.rs)). The range join finds its next
candidate in a tree of high ends. A moving percentile counts ranks in a Fenwick tree. With two inequalities, or with
`DISTINCT` in a running `median` or `avg`, the work is still quadratic.

At first that left out bytes (so UUIDs), Booleans, times of day, durations, and timestamps that are compared with a zone or with
nanoseconds, although the guide made no such exception. `LEFT JOIN ... WHERE b.id IS NULL` has [a page of its own](a-left-join-made-pairs-only-to-drop-them.md).

**Cost.** One more partial aggregate for such an `EXISTS`, as in TPC-H's query 21. With `<>`, a key that has one row sends two.

**Tests.** `test_exists_with_one_inequality_does_not_pair_the_rows_of_a_hot_key`, its twin for other types, and
`test_one_long_interval_does_not_make_a_range_join_try_every_pair` in `tests/sql/test_join_plans.py`, and
`test_a_running_median_of_a_million_rows_ends` in `tests/sql/test_window_frames.py`.

**Found by** reviewing and testing the engine after 63ed452.
