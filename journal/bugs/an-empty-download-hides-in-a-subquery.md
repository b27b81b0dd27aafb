# An empty download hides in a subquery

**Showed.** A file without bytes still empties a table through `MERGE ... USING (... EXCEPT t)`, an `IN (... EXCEPT t)` beside `OR`, a
correlated count, a `HAVING` or a double negation. A `DELETE` that only left-joins such a file is refused needlessly.

**Cause.** The check goes by the shape of the plan. It looks only inside semi joins, and ignores filters above an outer join.

**Fix.** None was tried.

**Tests.** Expected to fail: `test_an_empty_download_empties_no_table`, `test_a_delete_may_consult_empty_corrections`.

**Found by** independent testing of the second fixes, at 65ace717.
