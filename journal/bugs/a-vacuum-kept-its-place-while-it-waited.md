# A `VACUUM` and two makers of one table waited for each other

**Showed** with `--max-running 1`: no job ever ended again.

**Cause.** The `VACUUM` kept the only place while it waited for a job that was being prepared, which waited for a queued one.

**Fix.** It waits only after its commit, without a place and without the table's lock. Jobs that came after its time get 10 s, since they can lose a file only by asking for an expired version.

**Cost.** None.

**Tests.** `test_a_vacuum_and_two_jobs_that_create_or_append_all_end`, `test_a_vacuum_and_two_jobs_that_make_one_table_do_not_stop_the_cluster`.

**Found by** independent testing of the edits and of the clients' record, at 31fb1c37.
