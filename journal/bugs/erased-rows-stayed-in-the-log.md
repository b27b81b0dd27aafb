# Erased rows stayed in the log's statistics

**Showed** 400 days after a `DELETE` and a `VACUUM`: a row that had been inserted alone could be read whole from `_delta_log`.

**Cause.** Nothing in Reweave cleans a log, which therefore also grows for ever.

**Fix, in a folder.** A `VACUUM` [rewrites the log's files](../erasing-from-a-log.md) without the bounds of the files that are gone. **In a bucket** it [cleans the log](../erasing-from-a-log.md#cleaning-a-buckets-log-the-second-time).

**Cost.** A `VACUUM` reads each commit and checkpoint once more, and rewrites each that has such a bound, [the newest checkpoint only with `FORCE`](a-vacuum-failed-a-reader-of-the-newest-version.md).

**What failed.** An earlier fix was undone. A `VACUUM` wrote a checkpoint of the oldest version within `delta.logRetentionDuration`, read it back, and deleted all before it, oldest first. That erased the row, and ids kept their outcomes. But it also
[failed queries of the newest version](cleaning-the-log-failed-a-query.md), [aborted a live `UPDATE`](cleaning-the-log-aborted-an-update.md), and let a `RESTORE` give [a state that never was](a-late-commit-filled-a-cleaned-version.md).
Those are worse than the old bug. The wrong guesses were that nobody needs the commits before a checkpoint, and that a freed name is harmless as long as it confirms nothing.

**What cleaning would need.** Every replay must start again when a commit goes, the versions that live jobs have read must stay, and a late version 0 must not be readable. Leaving text out of the statistics instead would cost the skipping of files, and leave numbers and dates.

**Tests.** `test_a_delete_and_a_vacuum_erase_a_row_from_the_log_too` and the two after it. For a bucket, `test_a_row_is_erased_from_a_log_in_a_bucket` and `tests/warehouse/test_log_expiry.py`.

**Found by** independent testing of the edits, at 31fb1c37.
