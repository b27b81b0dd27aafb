# A table that 31fb1c37 registered `USING DELTATABLE` could not be written

**Showed** when an `INSERT` failed at its commit, as "no longer a table of this cluster's warehouse".

**Cause.** Such an entry is [stored as one of plain files](deltatable-had-no-owner.md), and the check before a commit looked only for entries of Delta
tables.

**Fix.** That check knows the old form.

**Cost.** None.

**Tests.** `test_a_table_that_was_registered_using_deltatable_can_be_written`.

**Found by** independent testing of the fixes to rights, at 81c1925e.
