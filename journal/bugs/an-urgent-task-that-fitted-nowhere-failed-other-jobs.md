# An urgent task that no disk could hold failed other jobs

**Showed.** A task of priority 1 was too large for any disk. A sound job of priority 0 failed to make room for it, and then it failed too.

**Cause.** Nobody knows how much room a task lacks, so less urgent jobs were failed in case it would help.

**Fix.** Such a job is now *set aside*: its attempts stop, and its outputs and prefetches are deleted. Once the urgent job has no task to run, or is no more urgent, it redoes what it needs.
We decided against sparing jobs that hold little, since the urgent job would then fail where that little was enough.

**What failed.** The [first version](../a-scheduler-change-taken-back.md) ignored a new priority. By our reading, it also ran a stage that was planned meanwhile if that was small, and stopped the job's attempts under a loop that was
ending them, which panics. To wait for the urgent job's end would be simpler, but that job may itself wait for room in `--state` which the other holds.

**Cost.** The job that made room may be redone from its start, and may wait for nearly as long as the urgent one runs. A new coordinator lets it go on, and may set it aside again.
Disks that all [stay full for the grace](full-disks-held-or-failed-the-wrong-job.md) still fail the job of lowest priority.

**Still open.** Independent testing of this fix found two things, for which no fix was tried.

- An urgent job of many small tasks fills every disk with finished outputs, so that no task meets a full disk often enough. A sound job then fails after the grace, and the urgent one next.
  `fail_a_job_if_all_disks_stay_full` could set it aside instead (`test_an_urgent_job_of_small_tasks_that_the_disks_cannot_hold_fails_alone`).
- A job that is set aside has no record of it, and its status says that it is running (`test_a_job_tells_that_it_was_set_aside`).

**Tests.** `test_an_urgent_task_that_no_disk_can_hold_fails_alone`, and the simulator's `a_job_that_made_room_goes_on_whether_or_not_the_urgent_task_then_fits` and the three after it.

**Found by** independent testing of jobs that share a cluster.

**Mended since.** Full disks [fail only a job that is alone](../a-backfill-is-a-line.md), and one that is set aside says so.
