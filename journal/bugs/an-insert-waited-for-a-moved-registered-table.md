# A queued `INSERT` waited for ever for a registered table that had moved with its warehouse

**Showed** as "waiting for its table", at the old place.

**Cause.** A resumed job [knew that its warehouse had moved](a-queued-job-wrote-to-the-old-warehouse.md) only by a folder in `tables/`.

**Fix.** It also looks for a table that is registered inside, whose path ends alike and whose Delta id is the job's table's.

**Cost.** One more reading of a log as such a job is resumed.

**Tests.** `test_a_queued_insert_into_a_table_registered_inside_a_moved_warehouse_ends`.

**Found by** independent testing of the fixes to rights, at 81c1925e.
