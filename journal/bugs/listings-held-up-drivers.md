# Two `reweave jobs` during an outage held up that user's drivers

**Showed.** With 16 failed writes on record and their store hung, `SELECT 1` by ADBC took 22 s.

**Cause.** A listing [asks four tables at once](jobs-and-events-asked-no-table.md), but its lookups outlive it. Two listings took all eight of a user's planner processes.

**Fix.** The four places are the user's, and each lookup holds its own until it ends.

Four lookups that hung then kept the rest waiting, so `jobs` called a failure on a healthy table `unknown`. Now three places are shared, and each bucket has one of its
own, as have the disks together. A user's listings never hold more than seven.

**What is left.** A hung mount still does that to tables on other disks, and three hung buckets do it to other buckets. `status` is not held up.

**Tests.** `test_listing_jobs_while_a_store_hangs_holds_up_no_driver`, `test_jobs_tells_a_failure_on_a_disk_while_the_store_of_other_failures_hangs`.

**Found by** independent testing of the fixes to outcomes, after 50d8d599.
