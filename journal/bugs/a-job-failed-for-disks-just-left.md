# A job failed for disks that another had just left

**Showed.** Once, on a loaded machine, a job that had been set aside failed with "every worker's disk is full", just as the job that had filled the disks was failed as too large.

**Cause.** Disks that stay full for the grace fail a job, and the grace then begins anew for the others. But it did so only if that rule had ended the job, and not a forecast or a cancel.
Workers say only with a later heartbeat that they have room. The failed run's events were not kept, so this cause is inferred. A transcript shows that it exists.

**Fix.** The grace begins anew whenever a job ends that has written a shuffle.

**Test.** The transcript "A job is given time to use the room that another leaves, however that one ends".

**Found by** `test_an_urgent_job_of_small_tasks_that_the_disks_cannot_hold_fails_alone`, in a run of the whole suite.
