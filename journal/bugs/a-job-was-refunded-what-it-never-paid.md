# A job was refunded slot time that it had never paid

**Showed.** `test_priority_goes_first_and_starves_nobody` failed once at 84725905: the urgent job started 9 tasks while the other started 1,027. Without that commit, we held a new worker's
processes for 4 s under a job of priority 0, and then sent one of priority 1. In one run of four, that started no task until the other had started its last.

**Cause.** An attempt is charged its expected time, and refunded what it does not use. While no other job wants a slot, the bound on their leads forgets those charges. But the refunds still counted,
each for up to 200 ms, against a job that had come meanwhile. Slow first tasks make the next ones overrated, so 24 attempts could earn 4.8 s, which is more than that test's whole job.
84725905 [overrated a newcomer's tasks on purpose](a-newcomer-of-low-priority-took-every-slot.md), also while the urgent job was still being planned. In the simulator,
the urgent job then ended last at 79 of 83 moments of arrival. Without that commit it took a window of about 10 ms.

**Fix.** An attempt that was launched while no other job had a task queued gets no refund if it finishes while a more urgent job is live.

**What failed.** We first kept that charge among equals too. That reorders jobs in the simulator's clusters of mostly sick workers, of which 8 in 5,000 then passed their limit, where 1 had.
So an equal that comes at such a moment may still lose up to one overrated task's time for each attempt under way.

**Cost.** Beside a more urgent job, one that was alone may stay overcharged for one task.

**What is left.** That test counts tasks of about 2 ms, and shares are of slot time. If the less urgent job is planned first, and its first tasks stall for half a second, it has rightly had its share. It then
started 5 to 18 more in our trials, where the test wants 4.

**Tests.** The simulator's `a_job_earns_no_credit_by_tasks_that_were_overrated_while_it_was_alone`.

**Found by** the whole suite under load, at 84725905.
