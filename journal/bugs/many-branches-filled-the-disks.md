# Many branches fill the disks

**Showed.** A `UNION ALL` of ten aggregates fails for full disks that hold five times its largest stage.

**Cause.** A job's queue goes by size and then age. So the large tasks of every branch run before the small ones that would complete
any, and the shuffles add up.

**Fix.** None yet. Putting the readers of a shuffle before all scans was built, on the guess that those were held back. It did not
help, since no second branch ever finished, and so none had readers. It also made four simulated clusters of 5,000 slow where one is
now, so it was taken out.

**Tests.** `test_a_job_with_many_branches_ends_on_disks_that_hold_five_times_its_largest_stage` is expected to fail.

**Found by** independent testing of recovery, at 31fb1c37.
