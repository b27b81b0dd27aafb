# Erased rows stayed in the log's statistics

**Showed** 400 days after a `DELETE` and a `VACUUM`: a row that had been inserted alone could be read whole from `_delta_log`.

**Cause.** Nothing in Reweave cleaned a log.

**Fix.** A `VACUUM` writes a checkpoint of the oldest version that it must keep, reads it back, and deletes all before it, oldest first. Ids keep their outcomes, which every checkpoint carries on. Leaving text out of the statistics would have cost the skipping of files, and left numbers and dates.

**Cost.** The history reaches back only `delta.logRetentionDuration`. The sidecars of other programs' V2 checkpoints are not deleted.

**Tests.** `test_a_delete_and_a_vacuum_erase_a_row_from_the_log_too`, `test_ids_keep_their_outcomes_when_a_vacuum_cleans_the_log`.

**Found by** independent testing of the edits, at 31fb1c37.
