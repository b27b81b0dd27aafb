# A cast saw the rows that a later IN excludes

**Showed.** `WHERE code::INT > 1 AND id IN (SELECT id FROM good)` failed on an "n/a" in a row that `good` lacks, although what may fail is
promised to come after what cannot.

**Cause.** A condition that may fail waited only for the subqueries that were written before it.

**Fix.** It also waits if all the subqueries of the WHERE are tests that cannot fail. If one can, the condition may be its guard, and stays first.

**Open.** A cast among the columns of a view is still computed before a join above the view. Moving columns up through joins would take a
new rule, and would compute them for each pair. That is a known issue.

**Cost.** Such a condition is evaluated twice for the rows that pass, since a lenient copy still goes to the scan.

**Tests.** The cases `before_a_subquery` and the two after it, in `tests/sql/test_excluded_rows.py`.

**Found by** the testing of SQL.
