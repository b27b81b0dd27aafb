# A backup had a commit, and not its files

**Showed** in 2 of 15 backups under load, which tar and cp had ended with 0.

**Cause.** They list a table's folder before they reach its log. No order of folders helps for certain, since one listing of a log may show a commit and miss the one before it.

**Fix.** The guide has a script that copies only files older than its start. A commit is written after its files and after the commit before it, so such a set is whole. The script fails if a `VACUUM` ran meanwhile.

**Cost.** A plain copy of a live folder is still no backup.

**Tests.** `test_a_backup_that_was_taken_during_an_insert_can_be_read`, `test_backups_under_load_are_whole`.

**Found by** independent testing of operating, at 31fb1c37.
