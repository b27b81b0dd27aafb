# A `MERGE` chose a row's clause several times

**Showed.** With `ORDER BY random() LIMIT 20` in a subquery of a `WHEN`, nearly all the chosen rows were set to NULL.

**Cause.** The whole choice of the clause was written out again as each value's guard, and each copy drew anew.

**Fix.** The choice is [one column of the plan](../edits-as-plans.md), which the guards test.

**What failed.** A `MERGE` with one action seemed to need no guards, since a filter drops the other rows. But a scalar subquery runs unless it is
under a `CASE`, so one in a clause that no row took failed the job.

**Tests.** `test_a_merge_of_a_random_sample_writes_no_nulls` and `test_a_subquery_in_a_clause_that_no_row_takes_does_not_fail`, in
`tests/warehouse/test_edit_meaning.py`.

**Found by** independent testing of the edits, at 31fb1c37.
