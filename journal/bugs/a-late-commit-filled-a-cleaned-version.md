# A late first commit became a version that never was

**Showed** as a `RESTORE` to version 0 that succeeded, with rows that version 0 never had.

**Cause.** A `VACUUM` had cleaned version 0 away, and a delayed request of another creator took the free name. That job rightly committed again. But a version 0 can be read by itself, and nothing removed this one.

**Fix.** A `VACUUM` no longer cleans the log. Another program that cleans it can still free the name; that was not tried.

**Cost.** [Erased rows stay in the log](erased-rows-stayed-in-the-log.md) again, until [a second try](../erasing-from-a-log.md#cleaning-a-buckets-log-the-second-time).

**Tests.** `test_a_late_first_commit_does_not_become_a_version_that_never_was`.

**Found by** independent testing of VACUUM, at 9e588818.
