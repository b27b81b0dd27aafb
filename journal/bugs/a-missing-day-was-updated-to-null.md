# A missing day's stored values were updated to NULL

**Showed.** In a table partitioned by day, an `UPDATE` or a `MERGE ... BY SOURCE THEN UPDATE` from `day IN (1, 2, 3)` put NULL over the values of the day that had no folder. So did an overwrite from a left join.

**Cause.** If the output has the listed columns as partitions, the commit judges a missing day. It looked only for partitions that end up empty.

**Fix.** A write that lacks a listed folder may remove files only from partitions that have a folder.
Dropping the exception would have been shorter, but would refuse each rolling load whose list has a Sunday without rows.

**What is left.** A write can still store a value that it computed from several days, such as a moving sum, in a day that is there.

**Tests.** `test_a_missing_day_changes_no_row_of_its_stored_partition`.

**Found by** the tester of the latest fixes.
