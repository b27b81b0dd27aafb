# The branches of a set operation met in other types than DuckDB's

**Showed.** `SELECT code EXCEPT SELECT id` took the text '01' for the number 1, and the result kept the left side's type. In a `UNION ALL` of a count,
a sum of decimals and a text, the count became '3.00'. A row 'Total' below dates failed the job.

**Cause.** `EXCEPT` and `INTERSECT` are planned as joins, so their columns were compared as keys are. Three branches were coerced in pairs. And only
numbers knew that a column of a `UNION` is text if one branch is.

**Fix.** Both sides of such a join are first cast as a `UNION`'s are. All branches of a `UNION ALL` meet at once. Text wins over dates, timestamps and
booleans too, unless each text is a date in quotes.

**Cost.** A text column that is united with dates is now text, as in DuckDB, where it was read as dates. An `EXCEPT` or an `INTERSECT` may have a wider
type than its left side. A chain of `UNION` without `ALL` still meets in pairs.

**Tests.** `test_the_branches_of_a_set_operation_meet_in_one_type` in `tests/sql/test_implied_casts.py`.

**Found by** the testing of SQL, comparing an analyst's queries with DuckDB.
