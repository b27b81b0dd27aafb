# Cleaning the log aborted an UPDATE of the same cluster

**Showed** as "its log no longer has version 2 and all since", where both retentions were shorter than the job.

**Cause.** A `VACUUM` knew the data files of live jobs, but not the versions that they had read. It deleted the commits that the `UPDATE` had to check for conflicts.

**Fix.** A `VACUUM` no longer cleans the log.

**Cost.** [Erased rows stay in the log](erased-rows-stayed-in-the-log.md) again, until [a second try](../erasing-from-a-log.md#cleaning-a-buckets-log-the-second-time).

**Tests.** `test_a_vacuum_aborts_no_update_of_its_own_cluster`.

**Found by** independent testing of VACUUM, at 9e588818.
