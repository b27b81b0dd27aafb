# A late write brought a marker back, and a cancelled job committed

This bug is still open.

**Showed** after two faults. The first write of a job's marker got no answer, and reached the bucket only after the job had been cancelled. Then `--state` was
restored from before the cancel, and the job committed. The late write alone leaves only an empty file. With a replaced coordinator in place of
the restore, it was [another bug](a-late-write-let-a-replaced-coordinator-commit.md), which is mended.

**Cause.** Outside `--state`, the marker's absence is the only record of a cancel. The write is repeated under the same name, and nobody can call back a request that has failed.

**Why it is open.** These cures were weighed, and none was built, since each changes the protocol of markers.

- A write only if the name is absent succeeds again once the marker is removed.
- A new name for each try needs a write of the job log for each, and misses the tries that the S3 client repeats by itself, unseen.
- A file that stays in the marker's place would be sound, together with such a conditional write. But every job that fails or is cancelled would leave one in its table for ever.

**Test.** `test_a_late_write_of_its_marker_does_not_let_a_cancelled_job_commit` in `tests/commit/test_once.py`, which is expected to fail.

**Found by** the testing of the core.
