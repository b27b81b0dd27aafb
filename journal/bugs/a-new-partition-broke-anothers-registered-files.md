# A table's new partition breaks another's registered files

**Showed** under her pattern `feeds/*/year=2027/*.parquet`. His new table with that year was refused, but one with 2026 and then an append of 2027 passed, and her queries failed.

**Cause.** A pattern did not guard a Delta table that exists, or anybody could lock a table by registering a pattern over it.

**Fix.** An entry now says when it was registered. A table that was made later needs her grant for the commit that would first bring a file of it under the pattern.

**Left as it was.** An older table stays free, since its place was taken first. So does any table under an entry of an earlier release, which has no time. The two times come from
the clocks of the machines that prepared the jobs.

**Cost.** Such a write is refused only at its commit, when its partitions are known.

**Tests.** `test_a_user_without_a_grant_does_not_break_registered_files_in_two_steps`, `test_a_pattern_closes_no_partition_of_an_older_table_nor_to_a_user_with_a_grant`.

**Found by** independent testing of the fixes to tables, after 50d8d599.
