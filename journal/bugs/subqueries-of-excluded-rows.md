# A correlated subquery failed for outer rows that did not need it

**Showed.** `CASE WHEN amount <> 'n/a' THEN (SELECT ... WHERE n = amount::INT) END` failed on "n/a". So did such a subquery after an
OR, in a `coalesce`, after an IN in the same WHERE, or in a LATERAL before a WHERE.

**Cause.** A subquery is joined to all outer rows, before the expression around it is evaluated.

**Fix.** `subqueries/guards.rs` gathers the conditions under which a subquery is needed. One that may fail is given NULLs in place
of the other rows' columns, and its domain is taken after the semi joins before it. A filter above it is copied to below it.
An aggregate's FILTER is such a condition too, and so is an outer join's ON, if all its subqueries use one side.

**Cost.** The outer rows that are read twice may now include earlier subqueries: one query with five of them had 39
stages for 27, and took three times as long on tiny tables. Beyond a chain of five they do not, or the
plan would go on doubling, and an excluded row can fail the job again. So it can in a subquery that fails for NULLs as well. One that uses
no outer column has [a page of its own](a-subquery-that-no-row-needed.md).

**Tests.** The cases named `subquery_` in `tests/sql/test_excluded_rows.py`.

**Found by** reviewing and testing the engine after 63ed452.
