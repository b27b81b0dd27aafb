# A backup brought a marker back, and a cancelled job committed

This bug is still open.

**Showed** when `--state` and a table were backed up while an append waited. The job was cancelled, and run again under a new id. Then the backup was unpacked over the table, which kept
its newer commit and got the marker back. The cancelled job committed by itself, so the rows were there twice.

**Cause.** Outside `--state`, the marker's absence is the only record of a cancel, as with [a late write](a-late-write-brought-a-marker-back.md).

**Why it is open.** After that restore, every file has the name and the bytes that it would have had if nobody had cancelled, and the coordinator had died. That job must resume.

- Only a file that a cancel leaves for ever could tell the two apart. [That was built once, and undone](a-cancel-denied-a-commit-that-the-state-had-forgotten.md).
- The marker's inode or time of birth would show some restores. But it would have to be in the job log, whose format would change, and any volume that gives a file a new one would fail sound jobs. It was not built.

[The guide](../../docs/deploying.md#backups) now says to leave markers out of a backup. The job then fails on the older `--state`, as it should.

**Test.** `test_a_backup_that_is_unpacked_over_its_table_does_not_let_a_cancelled_job_commit` in `tests/commit/test_copied_state.py`, which is expected to fail.

**Found by** the testing of operations.
