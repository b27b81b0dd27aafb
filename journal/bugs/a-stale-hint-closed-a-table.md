# A stale `_last_checkpoint` closed a whole table

**Showed** in a backup that was taken between a commit and its checkpoint, and after another program's cleaning.

**Cause.** The library fails if the checkpoint that it is pointed to is missing.

**Fix.** The log is then read without the hint. That is done only if the commits reach the hinted version: otherwise the hint is the one sign that the log has lost its end.

**Cost.** None.

**Tests.** `test_a_backup_that_was_taken_during_a_checkpoint_can_be_read`, `test_a_table_is_read_although_its_last_checkpoint_names_a_deleted_file`.

**Found by** independent testing of operating and of public reports, at 31fb1c37.
