# `status` and `cancel` denied a commit once `_runs/` was cleaned

**Cause.** They asked only the recorded run's log and the id's venues.

**Fix.** They also ask the catalog, and the warehouse's tables that have had the name.

**Test.** `test_a_committed_id_is_not_called_cancelled_once_old_run_files_are_deleted`.

**Found by** independent testing of the core, at 31fb1c37.
