# A snapshot cut times to their days

**Found** by independent testing of the warehouse, at 31fb1c37.

**Showed** as an unchanged row without a current version.

**Cause.** Where the table's stamps are dates, every stamp was cast, and not only a deletion's.

**Fix.** Only a deletion's is. A time that a date cannot hold fails the snapshot.

**Cost.** None.

**Tests.** `test_a_snapshot_cuts_no_time_to_its_day`.
