# The history and `RESTORE` gave one version different times

**Showed** as a `RESTORE` of the wrong version, with exit code 0: after a copy that kept no times, and after two commits in one second in a bucket.

**Cause.** Both went by the times of the log's files, and only the library's search moved equal ones apart.

**Fix.** `log/times.rs` gives each version one time, that in its commit. Making times rise from the newest version backwards would read fewer commits, but one slow clock would then move all earlier versions.

**Cost.** Times may be a little earlier than Spark's. In a copy without times, the history reads every commit.

**Tests.** `test_a_restore_by_time_gives_the_same_rows_in_a_moved_warehouse`, `test_a_restore_to_the_time_that_the_history_shows_gives_that_version`.

**Found by** independent testing of operating and of public reports, at 31fb1c37.
