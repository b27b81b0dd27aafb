# A small query beside the nightly job

*The leads and the fixed lane on this page have since been [replaced](fair-queueing.md).*

**The problem.** Each worker is given its next task early, so that it can fetch meanwhile. A busy cluster then never
has a free slot, and a query's task would always land behind a long one. So while several jobs are live, one worker in
eight (at first, one in four) has nothing queued ahead, and a small job takes only free slots.

That was enough for a simulated query of five stages. When the simulated job was given the nine stages of the real
plan, the test of forty analysts failed: the query waited for a slot again at every stage.

**Measured** in the simulator: 16 workers, the nightly job at priority 1, and queries of nine stages and about 60 ms of CPU.

| Policy | One query a second: median, worst | Twenty a second: median, worst | Nightly job, against alone |
|---|---|---|---|
| Equal jobs take turns (f7967a3) | 1,167, 1,505 ms | 1,093, 3,090 ms | 1.06 x, 1.20 x |
| A small job keeps its place in line (not committed alone) | 1,193, 1,616 ms | 672, 2,237 ms | 1.06 x, 1.20 x |
| And a slot is kept for it between stages (cd8c667) | 362, 1,005 ms | 290, 1,331 ms | 1.06 x, 1.21 x |

The last ships. The slot is kept for 100 ms at most, and only one at a time.

**A wrong guess.** "Small" first meant only "has computed for less than a second", which is also true of the nightly job
as it begins. A transcript caught it taking the slot ahead of the query. A job with a long queue is now never small.

A crowd of queries needs more: see [the counter](forty-analysts.md#a-counter-for-small-jobs), which is now the same lane.

**Large jobs kept unequal shares.** The audit found one user 25% ahead of an equal one for as long as both ran. Dispatch
evened out attempts, but one that is queued ahead holds no slot, and a freed place goes back to the job that freed it.
Counting only running tasks would lose sight of what has just been launched, and charging each job for its past would
favour every newcomer. So a job's *lead* sums how far it is above its due, and counts as attempts
([`shares.rs`](../crates/scheduler/src/shares.rs)). It is zero unless two large jobs contend. The worst job's error in
the simulator, in slots of 24:

| | Two priorities | Three users | Five jobs against one | Tasks of 0.2 s against 2 s | Tasks of 20 s |
|---|---|---|---|---|---|
| Without leads | 0.73 | 0.46 | 0.56 | 5.38 | 0.08 |
| With | 0.06 | 0.05 | 0.17 | 0.27 | 0.01 |

**The limit.** Tasks are not preempted. The first query of a burst waits for a running task to end, however long.

## The last tasks of a stage

At first any job took only free slots once it had fewer tasks in the queue than the cluster has slots. But beside a job
that queues ahead, only the express lane ever has a free one. So a user whose jobs were near the end of a stage held 8
slots of 24 where 12 were due, and no lead could mend that. A [review of the test](tests-changed-after-failing.md#the-simulators-test-of-fair-shares)
found it. Now only a small job waits for a free slot. In the simulator, the nightly job beside forty clients that never
pause went from 1.16 to 1.12 times its time alone, and their slowest query stayed at 1.9 s.

## A bias against short tasks

Narrowing the express lane made the test of shares fail: beside tasks of 2 s, a job with tasks of 0.2 s held 0.64 slots
too few. The error had always been there, and the test had allowed for it as the price of not preempting. We first
blamed the bound on a lead, but widening it changed nothing.

Leads moved in step with the launches of each tick, and there are more launches while the job of short tasks is ahead.
So its gains counted for more than its losses. The step now follows from the tasks' mean lengths (f24fa8a). The slots
of 24 that it lacks, over 300 rounds:

| Workers x slots | 6 x 4 | 3 x 8 | 8 x 3 | 24 x 1 |
|---|---|---|---|---|
| By launches, with a lane of one in four | 0.28 | 0.30 | 0.40 | 0.32 |
| By launches, one in eight | 0.48 | 0.30 | 0.56 | 0.50 |
| By mean lengths, one in eight | 0.04 | 0.02 | 0.03 | 0.04 |

The test now holds unequal tasks to the same limit as equal ones.

## Raising a job that runs late

A priority was fixed at submission, so the only way to hurry a job was to cancel it and lose its work. `reweave priority`
changes it (364f989), under the same grant as a submission. The scheduler needed no new event: being told of a live job
again changes that job's priority, and the log replays it in the same way. A job that is still `preparing` is not yet
saved, so a change of coordinator at that moment forgot the new priority with it. [The audit](what-the-audits-found.md)
showed that, and such a job is now refused with exit 75 (172652a).
