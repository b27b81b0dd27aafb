# A dropped table that was deleted by hand left its successor's failures unknown

**Showed.** A load with an id that failed on the new table exited with 75, and so did its `--retry`.

**Cause.** The run's table was known to have existed, so its absence counted as doubt. That was applied to every table that had had the name.

**Fix.** A former table that is gone is left out if the id's venues name only others.

**Cost.** Asking about an ended id reads each former table's log once more.

**Tests.** `test_a_failed_load_is_retried_although_a_dropped_namesake_was_deleted_by_hand`.

**Found by** independent testing of the core, at 5706267c. 31fb1c37 has it too.
