# An edit that was sent as a query counted the rewritten rows

**Found** by independent testing of the clients, at 50d8d599.

**Showed** through ADBC's `execute`: deleting 1 row of 99 gave 98, and deleting all gave 0.

**Cause.** [The earlier fix](jdbc-ran-each-edit-twice.md) mended only the count of an update. A query's came from the commit, which counts whole files.

**Fix.** Both take the job's changed rows. It costs nothing.

**Tests.** `test_a_drivers_count_of_an_edit_is_that_of_the_changed_rows`.
