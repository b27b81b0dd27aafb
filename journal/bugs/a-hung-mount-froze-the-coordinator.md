# An output mount that hung froze the whole coordinator

**Showed.** With four `COPY` jobs on a mount that hung, even `SELECT 42` and `reweave jobs` exited with 75.

**Cause.** A few calls on a table's folder were made on the coordinator's four threads for the network, and so was each check of the allowed prefixes.
That check also followed the links of every prefix in turn, so a hung one held up the jobs of all that came after it.

**Fix.** Those calls are made on threads that may block. The prefix that a path names is looked at first.

**What failed.** At first the check of the prefixes freed its thread but still blocked its job's driver, and so all that driver's timeouts. A cancelled
job then never became `unknown`, and `reweave jobs` waited for it. A table is now opened and listed on another thread. And only errors
counted as an outage of a commit, while a mount that hangs gives none. A commit that takes over 2 s now also looks at its folder, and
90 s without an answer to that are an outage. A limit on the commit itself would have struck large ones that are only slow.

A job without an intent still [kept its place](a-job-that-waited-for-its-table-kept-its-place.md). And the look at the folder was a `stat`, which
the kernel answers for a frozen volume or a hung disk, so a job with an intent kept its clients for as long as that lasted. The folder is now touched and synced.

**Cost.** A commit that takes over 2 s changes its folder's time of modification. The jobs of the hung mount wait for it, as they should.

**Tests.** `test_an_output_mount_that_hangs_on_the_coordinator_holds_up_only_its_own_jobs`, `test_a_cancelled_job_whose_allowed_mount_hangs_is_shown_as_unknown`,
`test_a_job_that_may_have_committed_is_unknown_while_its_volume_is_frozen` and
`test_a_job_that_may_have_committed_is_unknown_and_frees_its_place_while_its_mount_hangs`.

**Found by** the testing of the core, and for the prefixes by reading the storage. The timeouts and the places were found by the testing of that fix, and the frozen
volume by the testing of operations.
