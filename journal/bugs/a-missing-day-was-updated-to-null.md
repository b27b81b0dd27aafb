# A missing day's stored values were updated to NULL

**Showed.** In a table partitioned by day, an `UPDATE` or a `MERGE ... BY SOURCE THEN UPDATE` from `day IN (1, 2, 3)` put NULL over the values of the day that had no folder. So did an overwrite from a left join.

**Cause.** If the output has the listed columns as partitions, the commit judges a missing day. It looked only for partitions that end up empty.

**Fix.** A write that lacks a listed folder may remove no file from that folder's partition.
Dropping the exception would have been shorter, but would refuse each rolling load whose list has a Sunday without rows.

**What the fix caused.** At first it refused a change to any partition without a folder. The tester of that fix found that a rolling `MERGE` then failed as it updated a key in an archived day, and that the error named that day.
The commit now knows which listed folders are missing. The wider rule remains where the output's column cannot hold the listed constants, or is text while they are not.

**What is left.** A write can change the missing day's rows if it stores them under another day, such as `day + 1`.
It can also store a value that it computed from several days, such as a moving sum, in a day that is there.

**Tests.** `test_a_missing_day_changes_no_row_of_its_stored_partition` and `test_a_day_without_rows_lets_a_merge_change_an_archived_day`.

**Found by** the tester of the latest fixes.
