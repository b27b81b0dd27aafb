# A small query beside the nightly job

**The problem.** Each worker is given its next task early, so that it can fetch meanwhile. A busy cluster then never
has a free slot, and a query's task would always land behind a long one. So while several jobs are live, one worker in
four has nothing queued ahead, and a job with few tasks takes only free slots.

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

A crowd of queries needs more: see [the counter](forty-analysts.md#a-counter-for-small-jobs).

**The limit.** Tasks are not preempted. The first query of a burst waits for a running task to end, however long.
