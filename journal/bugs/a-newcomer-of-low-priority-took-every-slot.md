# A newcomer of low priority took every free slot

**Showed.** Beside a job of priority 1, a new one of priority -3 with long tasks took all four slots of a worker that joined.

**Cause.** Until one of a job's tasks had finished, each was charged 1 ms, against a newcomer's credit of 200 ms.

**Fix.** While a more urgent job has a task queued, each such attempt but the first is charged the whole credit. The charge is corrected when it ends, as before.

**What failed.** Charging the first attempt too kept the slowest of forty clients' small queries for 2,063 ms in the simulator, where 2,000 are allowed.
Charging them while the urgent job was still being planned [starved that job](a-job-was-refunded-what-it-never-paid.md).

**Cost.** Beside a more urgent job, a new job of many short tasks gets fewer slots until its first task has finished. The express lane is as it was.

**Still open.** The first attempt is counted by job, and the credit by priority, so six newcomers of one task each take every slot. Independent testing of this fix
found that, and `test_several_newcomers_of_a_far_lower_priority_do_not_take_every_slot` shows it. Counting by priority was not tried. It is close to what failed above.

**Tests.** `test_a_newcomer_of_a_far_lower_priority_does_not_take_every_slot`.

**Found by** independent testing of jobs that share a cluster.
