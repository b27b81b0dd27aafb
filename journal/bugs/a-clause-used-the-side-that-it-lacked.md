# A clause without a match used the side that it lacked

**Showed.** `WHEN NOT MATCHED BY SOURCE THEN UPDATE SET seen = s.seen` stored NULL in every such row. DuckDB refuses it.

**Cause.** Only bare names were confined to the clause's side.

**Fix.** The planned condition and values are searched for columns of the other side, also as outer references of subqueries.

**Tests.** `test_a_clause_without_a_match_refuses_the_side_that_it_lacks` and `test_an_edit_that_could_mean_something_else_is_refused`, in
`tests/warehouse/test_edit_meaning.py`.

**A relative.** Independent testing at 50d8d599 found that a use two subqueries deep passed. All depths are now searched
(`test_a_clause_cannot_use_the_side_that_it_lacks_two_subqueries_deep`).

**Found by** independent testing of the edits, at 31fb1c37.
