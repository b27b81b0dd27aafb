# A job that had read the partition of 0 missed another writer's rows in that of -0.0

**Showed** with `WHERE f IN (0, 7, 8, 9, 10)` on a partition column of floats. The job committed a stale answer.

**Cause.** The check for conflicts used the scan's filter, which compares floats by their bits.

**Fix.** A filter on a column of floats does not narrow what counts as read. Nor does one that computes floats, since `p * -1e0` made -0.0 of an integer.

**Cost.** Such a job conflicts with a commit to any partition that its other filters leave.

**Tests.** `test_a_job_that_has_read_the_partition_of_zero_conflicts_with_a_negative_zero` and
`test_a_negative_zero_that_a_filter_computes_hides_no_conflict` in `tests/output/test_tables.py`.

**Found by** the testing of the core, and the testing of the fixes to commits, as to computed floats.
