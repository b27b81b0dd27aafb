# Small disks: what to evict, and when

**The problem.** Jobs failed on disks that were twice or three times as large as they needed. The job that showed it is a
chain of six joins and aggregates on 12 workers. It shuffles about 600 MiB, and needs 100 MiB at once. At 31a55ce, with disks of twice
that, it failed 4 of 5 runs without any loss. With 3.4 times, one lost worker failed it in 2 of 7 runs.

There were three causes.

1. Nothing was deleted until a write had failed. Then every output went that no task was *waiting* for, which includes the
   inputs of running tasks. When one of those met the full disk too, its input was gone, and so was all that it stemmed from.
2. After a loss, the chain of reruns comes to a stage that every worker has deleted. From there on, whole stages are redone.
3. The rule of `need` asks for all of those at once. The six scans have no input to wait for, so they all ran, and did not fit.

**What was built**, for each cause in turn.

1. Heartbeats say how much room a worker has, and the scheduler counts the outputs that come and go between two of them. It
   keeps a third free, and never takes the last copy from a reader that is computing or could start. The room is what is free plus
   the worker's own outputs, and not the disk's size: a shared disk that others have filled to 80% would otherwise evict always.
2. A stage with at most a quarter of the bytes behind it is a checkpoint. Once a job has evicted anything, its latest
   checkpoints are copied in full, and what lies behind them is evicted first.
3. Evicted stages are redone in their first order. While one is, a full disk may also shed the later ones.

**Measured**, with real processes on links of 50 Mbit/s, on a machine with a load of 50 to 90. Times are over the calm 30.8 s.
The three changes were not measured apart, but the first row shows mostly the first, and the last row needs the third.

| Disks, over the least | Before | After |
|---|---|---|
| 2.2, no loss | 1.38, 1.47, 1.33, with 29 to 35 attempts that found no room | 1.07, with none |
| 3.6, one loss | 1.21, **failed**, 1.17 | 1.19, 1.21 |
| 2.4, four of 12 lost at once | Not run | 2.07, with 445 outputs redone |

At 1.5 times the least and without a loss, the chain took 1.23 and the nightly job 1.05. The checkpoints took the bytes copied from 60 MiB to about 93.

**A wrong guess: that the selective copies already were checkpoints.** They had spent their whole budget in this job, on under half
of each small stage and a quarter of each join. A chain of reruns ends only where *all* of the lost worker's outputs have a copy.

**Not solved.** The planner reuses a stage when it comes to the same work again, as it does for the later hops' scans. The
scheduler hears of that only when the next reader is planned, so it may have evicted a part, which is then redone. The first test of "no
reruns" found this. To keep every stage that might be asked for again would mean evicting nothing.
