# `error(text)` in a subquery of an unused column was dropped

**Showed.** `SELECT n FROM (SELECT n, n + (SELECT ... error('bad') ...) FROM t)` succeeded. So did a check two subqueries deep.

**Cause.** A column with a check gets a filter that needs its value. That filter was pushed down with a copy of the value, and a subquery in a branch can be spared only where it is used once. So larger values had been left out.

**Fix.** No condition copies a value whose subquery has a check. Every such column then gets the filter, and the exceptions are gone.

**Cost.** A condition on such a column stays above it, and skips no files.

**Test.** `test_it_fails_the_job_exactly_if_a_row_reaches_it`.
