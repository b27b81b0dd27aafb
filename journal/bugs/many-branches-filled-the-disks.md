# Many branches filled the disks

**Showed.** A `UNION ALL` of ten aggregates failed for full disks that held five times its largest stage.

**Cause.** A job's queue goes by size and then age. So the large tasks of every branch ran before the small ones that would complete
any, and the shuffles added up.

**Fix.** Once the input of a job's unfinished stages is about a third of the room on the disks, each further scan is queued behind them
and their readers. Putting readers before all scans was built first, on the guess that those were held back. It did not help, since no
second branch ever finished, and so none had readers. It also made four simulated sick clusters of 5,000 slow, where one is now.

**Cost.** None where the disks are roomy. The order is not logged, so after a takeover the planned branches run side by side again. So they do if no worker has yet told its room.
At first one such worker was enough, as independent testing found at c938edd0.

**Tests.** `test_a_job_with_many_branches_ends_on_disks_that_hold_five_times_its_largest_stage`.

**Found by** independent testing of recovery, at 31fb1c37.
