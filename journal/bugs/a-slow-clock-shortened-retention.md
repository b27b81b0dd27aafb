# A clock that was behind let a `VACUUM` delete the version that had just been replaced

**Showed** with a coordinator eight days behind. The usual `VACUUM` deleted the files of the version before its overwrite at once.

**Cause.** The time from which a removed file's retention counts was the coordinator's.

**Fix.** It is never earlier than the store's own time for the job's marker.

**Cost.** None. A run without a cluster has no marker, and still trusts its clock.

**Tests.** `test_a_clock_that_is_behind_does_not_let_a_vacuum_take_the_version_that_was_just_replaced` in `tests/commit/test_once.py`.

**Found by** reviewing and testing the engine after 63ed452.
