# An urgent task that no disk could hold failed other jobs

**Showed.** A task of priority 1 was too large for any disk. A sound job of priority 0 failed to make room for it, and then it failed too.

**Cause.** Nobody knows how much room a task lacks, so less urgent jobs were failed in case it would help.

**Fix.** Such a job is now *set aside*: its attempts stop, and its outputs and prefetches are deleted. Once the task has ended, either way, it redoes what it needs.
The urgent task gets the same room as before. We decided against sparing jobs that hold little, since the urgent job would then fail where that little was enough.

**Cost.** The job that made room may be redone from its start, and waits for as long as the urgent task runs. A new coordinator lets it go on, and may set it aside again.
Disks that all [stay full for the grace](full-disks-held-or-failed-the-wrong-job.md) still fail the job of lowest priority.

**Tests.** `test_an_urgent_task_that_no_disk_can_hold_fails_alone`, and the simulator's `a_job_that_made_room_goes_on_whether_or_not_the_urgent_task_then_fits`.

**Found by** independent testing of jobs that share a cluster.

**Taken back.** Any fix and new test above are in 84725905, which [was undone as a whole](../a-scheduler-change-taken-back.md).
