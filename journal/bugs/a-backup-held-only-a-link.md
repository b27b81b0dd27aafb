# A folder's backup held only the link to its tables

**Showed** where `tables/` was a link to another disk. The script gave 0, and a trial restore passed, since it read the live tables.

**Cause.** Neither `find` nor `rsync --archive` follows a link.

**Fix.** The script fails for a link that leads out of the folder. To follow all links would turn one like `current`, which stays inside, into a second table.

**Cost.** Such a disk must be mounted in the folder instead.

**Test.** `test_the_backup_of_a_folder_fails_for_a_link_that_leads_out_of_it`.

**Found by** independent testing of the operator's tools, at 27b68234.
