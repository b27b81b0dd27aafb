# A checkpoint and a `VACUUM` reached the folder that had taken their table's place

**Showed** as a new table with the old one's checkpoint, and as a swapped-in backup without its live files.

**Cause.** Only commits were bound to the folder that had been read.

**Fix.** Checkpoints and deletions use such a store too.

**Cost.** A swap in the instant between a deletion's check and its call still loses that file. Buckets have no folders to hold.

**Tests.** `test_a_late_checkpoint_does_not_land_in_a_folder_that_was_made_anew`, `test_a_vacuum_deletes_nothing_from_a_backup_that_has_taken_its_tables_place`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
