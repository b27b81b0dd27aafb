# Cleaning the log failed a query of the newest version

**Showed** as "File not found" for an old commit, in a `SELECT`, `INSERT` or `UPDATE` beside a plain `VACUUM`. The table's protocol had changed since its last checkpoint.

**Cause.** A load stops reading once it has the protocol and the metadata. The `VACUUM` deleted the commits that it had yet to replay, and the replay took their absence for final.

**Fix.** A `VACUUM` no longer cleans the log.

**Cost.** [Erased rows stay in the log](erased-rows-stayed-in-the-log.md) again, until [a second try](../erasing-from-a-log.md#cleaning-a-buckets-log-the-second-time).

**Tests.** `test_a_plain_vacuum_fails_no_query_of_the_newest_version`.

**Found by** independent testing of VACUUM, at 9e588818.
