# An id committed again once its dropped table had been deleted

**Showed** 7 days after a `DROP`. An old `INSERT` or `TRUNCATE` took effect on a new table of that name.

**Cause.** The run's venue named a table that was gone, and its number was passed over.

**Fix.** Such an id is refused. To copy the verdicts before the folder goes would give 0 in place of 2, but not for tables that are already deleted.

**Test.** `test_an_id_does_not_commit_again_once_its_dropped_table_is_deleted`.

**Found by** independent testing of the known bugs, at 31fb1c37.
