# A queued job committed to the place that its warehouse was copied from

**Showed** when a cluster was restarted on a copy. The `INSERT` exited with 0, and the cluster's table lacked its rows. After `mv` the job
stayed `unknown`, and held up `drain`.

**Cause.** The job log holds absolute locations.

**Fix.** A resumed job whose table or catalog has a counterpart in the present warehouse is stopped, and gets its verdict there. The copy
has its stake, and any commit that was made before the copying. Going on in the new place would have meant rewriting each path in its plan.

**Cost.** Such a job needs `--retry`.

**Tests.** `test_a_queued_insert_follows_a_warehouse_that_was_copied_to_a_new_place` and
`test_queued_jobs_end_in_the_warehouses_new_place_and_can_be_retried`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
