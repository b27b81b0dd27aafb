# A table that could not be read closed its former name

**Showed** after a table with a damaged log, or an unknown feature, had been dropped or renamed, and was made anew. Every job with a new id on that name gave 75 or 1, for ever after a rename.

**Cause.** An id is looked up in each of the warehouse's tables that has had the name, and one failure failed the lookup.

**Fix.** A former table that cannot be read is left out unless one of the id's venues names it, as [one that is gone](a-deleted-namesake-left-a-failure-unknown.md) was already. A store that is down
or refuses is still waited for.

**Cost.** A job with a chosen id reads each former table's log once more. An id that had committed to the broken table runs again if its venues were deleted, and no cluster remembers it.

**Test.** `test_a_table_that_cannot_be_read_does_not_close_its_former_name`.

**Found by** independent testing of the core, at 27b68234.
