# No job with an id could write a table whose predecessor's store was retired

**Showed** after a registered table was copied into the warehouse under its old name, and its prefix or bucket was taken away.

**Cause.** Every id was looked up in every table that had had the name.

**Fix.** A former table outside the warehouse is asked only if one of the id's venues names it. Those inside are still all asked, since the guide used
to allow deleting venues.

**Tests.** `test_a_dropped_tables_old_location_does_not_stop_jobs_on_its_successor`,
`test_a_table_does_not_need_the_bucket_of_a_dropped_one_that_had_its_name`.

**Found by** independent testing of operations and the warehouse, at 31fb1c37.
