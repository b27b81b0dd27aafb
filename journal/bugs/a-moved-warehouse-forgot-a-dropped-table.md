# A registered table was closed a week after a moved warehouse had dropped it

**Showed** as "it belongs to a warehouse that this cluster cannot read", to all but admins.

**Cause.** The mark from before the move stays, since [a copy must not delete it](a-copy-of-a-warehouse-passed-for-the-original.md). Only the dropped table's entry showed that the
catalog may answer for that mark, and a later `DROP` forgot the entry after 7 days.

**Fix.** The last entry of a location is kept for as long as its table has such a mark.

**Not chosen.** A second mark that says "dropped" would put a right outside the catalog, and would not outlast another move. To keep every such entry would grow the catalogs that never moved.

**Cost.** A `DROP` that forgets registered tables first lists their marks, for 5 s at most. If the store does not answer, or that cluster may not write there, the entry is forgotten as before.

**Test.** `test_a_table_that_a_moved_warehouse_has_dropped_stays_free_after_a_week`.

**Found by** independent testing of the fixes to the warehouse, after 9bc3cfa1.
