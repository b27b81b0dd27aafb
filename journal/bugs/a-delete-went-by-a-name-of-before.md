# A `DELETE` went by what a name had meant before

**Showed.** While `DELETE FROM lines WHERE bill NOT IN (SELECT id FROM bills)` was prepared, a client published a bill by a swap of names or by
replacing a view, and then inserted its line. The line was deleted.

**Cause.** The target was [pinned before the other tables](../one-version-of-each-table.md), but after the catalog had been read.

**Fix.** Once its tables are pinned, an edit reads the catalog again. If a table, a view or a function that it reaches is declared otherwise by then,
it is prepared again.

**Cost.** One more look at the catalog's log for an edit that uses a stored name. A name that is changed and changed back between the two looks is not
noticed.

**Tests.** `test_a_delete_of_orphans_keeps_a_line_whose_bill_was_published_first`, in `tests/warehouse/test_edit_meaning.py`.

**Found by** independent testing of the fixes to SQL, at 81c1925e.
