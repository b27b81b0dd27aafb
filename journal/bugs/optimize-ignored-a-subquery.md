# `OPTIMIZE` ignored a condition with a subquery

**Showed.** `OPTIMIZE t WHERE day = (SELECT max(day) FROM t)` rewrote every partition.

**Cause.** Its query was never run. Only the filters that had been pushed into its scan chose the files.

**Fix.** If the query is more than those filters, a stage runs it and lists the files that have a row.

**Cost.** That stage, which reads no stored column of the table.

**Tests.** `test_optimize_obeys_a_condition_with_a_subquery` and `test_optimize_compacts_the_partitions_that_a_subquery_gives`, in
`tests/warehouse/test_edit_meaning.py`.

**Found by** independent testing of the edits, at 31fb1c37.
