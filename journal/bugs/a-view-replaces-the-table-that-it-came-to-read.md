# A view replaces the table that it has come to read

**Showed.** A queued `RENAME ... REPLACE TABLE` drops a table that the view reads by then, through another view. The table's folder
stays for 7 days.

**Cause.** The check for a circle is not made again at the commit.

**Fix.** None was tried.

**Tests.** Expected to fail: `test_a_view_does_not_replace_a_table_that_it_has_come_to_read_meanwhile`.

**Found by** independent testing of the second fixes, at 65ace717.
