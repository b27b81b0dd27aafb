# An empty download hid in a subquery

**Showed.** A file without bytes emptied a table through `MERGE ... USING (... EXCEPT t)`, an `IN (... EXCEPT t)` beside `OR`, a
correlated count, a `HAVING` or a double negation. A `DELETE` that only left-joins such a file was refused needlessly.

**Cause.** The check listed harmful shapes of joins. It looked only inside semi joins, and ignored filters above an outer join.

**Fix.** Once an input looks like a failed download, the check works out from the leaves up how each operator's result may differ for it: fewer rows, wrong ones, or other values.
An operator or an expression that it does not know may differ in any way. An overwrite must surely give no fewer rows, and an edit no other edits. Since the input is known to be
empty, its marks, counts and padded columns are constants, so `t.n IS NULL` and `count(*) > 0` are told apart by evaluating them.

To refuse every filter on such a column would have been shorter, but blocklists are written so. The first build still refused `NOT IN`, for its second look at the list's NULLs,
`kg - coalesce(t.kg, 0) > 0`, and a rank that is ordered by a correction. Those are now listed as safe.

**Cost.** The check is longer than the one that it replaces. Some harmless uses of a blank file are refused, such as a `HAVING` over the union of it and a sound feed in a `DELETE`.
A `MERGE` that only updates, or that also deletes, is refused if a `LEFT JOIN` to such a file would make it store NULLs. An edit fetches the first file of each input once more if that is under 4 KiB.

**Tests.** `tests/input/test_empty_downloads_in_subqueries.py`.

**Found by** independent testing of the second fixes, at 65ace717.
