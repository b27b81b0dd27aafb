# A view replaces the table that it has come to read

**Showed.** A queued `RENAME ... REPLACE TABLE` dropped a table that the view read by then, through another view.

**Cause.** The check for a circle was not made again at the commit. Only a `CREATE` noted the definitions that it had been tried with.

**Fix.** The rename notes them too, with the view's own. Both also note the names that had no definition, since a table may become a view. The commit fails if
one of those has changed while some definition mentions the new name.

**Cost.** Such a rename may fail although no circle has come about, and is then run again.

**Tests.** `test_a_view_does_not_replace_a_table_that_it_has_come_to_read_meanwhile`, `test_a_queued_view_replaces_a_table_only_if_it_still_does_not_read_it`.

**Found by** independent testing of the second fixes, at 65ace717.
