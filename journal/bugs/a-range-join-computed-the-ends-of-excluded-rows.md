# A range join computed the ends of rows that its condition excludes

**Showed.** `s LEFT JOIN bands ON n <> 0 AND total / n BETWEEN lo AND hi` failed with "Divide by zero". So did a `FULL JOIN` and `NOT EXISTS`.

**Cause.** The ends of the intervals were computed for every row of their side. A guard on a side whose rows are all kept stays in the ON.

**Fix.** An end that may fail is NULL for a row that its own side's conditions exclude. Where it fails all the same, it is the least or the
greatest value of its type, so that the whole condition judges all that row's pairs, and fails the job if nothing excludes them.

**Cost.** A failing row that only a condition on both sides excludes is tested against every row of the other side.

**Test.** `test_a_range_join_does_not_fail_on_rows_that_its_condition_excludes` in `tests/sql/test_excluded_rows.py`.

**Found by** the testing of SQL.
