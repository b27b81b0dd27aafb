# A killed VACUUM blocked backups for a week

**Showed** after a coordinator was killed while a `VACUUM` deleted. Its successor finished the job, yet the guide's backup script went on failing, and more `VACUUM`s did not help.

**Cause.** The dead try's `deleting-` notice was swept only once it was older than the whole retention, and the script refuses on any such notice.

**Fix.** A try that has deleted every expired file takes away the notices of all tries whose time is no later, since nothing is left for those to delete. To do so after any success would be unsafe: a try that is only paused may have chosen a file that this one spared for a job, and only its notice keeps a forced `RESTORE` from bringing that back. A limit of an hour would have left backups failing until the next `VACUUM`.

**Cost.** The files are chosen twice, in memory; that was not timed. If a file was spared, the notice stays until a later `VACUUM`.

**Tests.** `test_a_backup_can_be_taken_once_a_killed_vacuum_has_been_finished`, `test_a_forced_restore_brings_back_no_file_that_one_vacuum_spared_and_another_deletes`.

**Found by** independent testing of VACUUM, at 9e588818.

**Later.** A killed `VACUUM` that nobody finished still stopped the script for good. That now passes over a notice that is an hour old. A `VACUUM` that began before the backup
deletes no file of the version that is copied. See `test_a_vacuum_that_was_killed_long_ago_stops_no_backup`.
