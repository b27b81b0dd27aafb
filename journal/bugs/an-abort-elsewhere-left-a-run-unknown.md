# A run that was cancelled on another cluster stayed `unknown`

**Showed** when it had been prepared before its table existed, and the other after.

**Cause.** The other deleted their stake. A run without a table's id knows its place only by that, and did not look at the abort.

**Fix.** Its own abort tells the place too.

**Test.** `test_a_run_that_is_cancelled_on_another_cluster_ends_here_too`.

**Found by** independent testing of the core, at 31fb1c37.
