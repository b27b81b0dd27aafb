# A subquery without outer columns failed under a CASE that no row took

**Showed.** `CASE WHEN id > 5 THEN (SELECT max(amount::INT) FROM raw) ELSE 0 END` failed on "n/a", although no `id` was above 5. So
did a subquery there that had several rows.

**Cause.** Such a subquery runs first, in stages of its own, and a failed stage fails its job.

**Fix.** `planner/src/subquery_guards.rs` first runs a stage that looks for a row which takes the branch. Without one, the subquery is
not run, and its value is NULL. That is done only if the subquery may fail, or has turned out to have several rows. In an OR, it looks for a row
that the parts without subqueries leave open (`test_a_subquery_after_or_fails_the_job_only_if_a_row_needs_it`).

**Cost.** The last steps below that CASE run twice, and the subquery waits for them. Plans differ, so let running jobs end before an
upgrade. It is not done where a second look might find other rows, which could put the NULL into an answer; nor in a join's condition, nor
above another such CASE, nor for an AND, where most queries with a subquery would pay. Those are a known issue.

**Tests.** In `tests/sql/test_excluded_rows.py`: `test_a_subquery_that_no_row_needs_does_not_fail_the_job`, and the cases named
`uncorrelated_subquery`.

**Found by** reviewing and testing the engine after 63ed452.
