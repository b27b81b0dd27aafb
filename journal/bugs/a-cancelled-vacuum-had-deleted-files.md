# A cancelled `VACUUM` had deleted files

**Showed** as exit code 1, and an old version that could not be read.

**Cause.** It deleted before its outcome was decided.

**Fix.** It commits first: see [the design](../a-vacuum-commits-first.md). At first we overlooked that it could then no longer free a full disk. There it still deletes first.

**Cost.** A deletion that the storage keeps refusing leaves the job `unknown`, where it used to fail.

**Tests.** `test_a_cancelled_vacuum_has_deleted_nothing`, `test_a_vacuum_that_cannot_delete_is_finished_by_its_id`.

**Found by** independent testing of the known bugs, at 31fb1c37.
