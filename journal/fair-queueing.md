# Sharing slots with two mechanisms in place of five

**The problem.** Sharing had grown by [one](sharing-slots.md) [patch](forty-analysts.md) at a time. It had shares counted in
attempts, a feedback controller that corrected them, a fixed lane of workers that nothing queued ahead on, a deep queue
in that lane with two passes over it, and a slot kept between stages unless small jobs abounded. Those took nine named
constants. The targets are these: beside 40 clients the nightly job takes at most 1.25 times as long, and 99% of
the queries take under 2 s.

**Both candidates divide slots by fair queueing** ([`shares.rs`](../crates/scheduler/src/shares.rs)). Each priority, user
and job is charged for its slot time, and whoever has had least goes next. That is exact by construction, so the
controller and its gain went, and the test of shares passed unchanged. But fair queueing only says who gets the next slot.
A large job has its next task queued on every worker, so something must still make a slot come free for a query.

- **Late binding** (0494bcf) is the one policy that we had hoped for. For 10 s after a stage is planned on a shared
  cluster, no long task is queued ahead anywhere, so every slot that comes free goes by the shares. It has no lane and no
  class of small jobs.
- **Reserving on demand** (461af3a, d1c2f8f; [`express.rs`](../crates/scheduler/src/express.rs)). While a small job waits,
  the slot that will be free soonest is reserved for small jobs, until it has been idle for 200 ms.

**In the simulator** (`simulate sharing`). A query has nine stages of one task, and the nightly job has priority 1. Each cell
has the job's time over its time alone, and the queries' median and 99th percentile in seconds.

| Beside the job | The five (cc4a7f3) | Late binding | **Reserving on demand** |
|---|---|---|---|
| 16 workers, a query a second | 1.00, 0.50, 1.00 | 1.03, 0.58, 1.23 | 1.03, 0.31, 0.71 |
| 16 workers, twenty a second | 1.08, 0.45, 0.92 | 1.11, 0.79, 1.87 | 1.11, 0.28, 0.92 |
| 16 workers, forty never pause | 1.13, 1.25, 2.00 | 1.14, 1.53, 2.61 | 1.14, 1.26, 1.95 |
| The same, with a log write of 30 ms | 1.12, 1.68, 2.59 | 1.20, 1.88, 2.85 | 1.14, 1.68, 2.56 |
| The same, with 10 ms and no priority | 1.13, 1.26, 1.48 | 1.30, 0.36, 1.03 | 1.41, 0.42, 1.39 |
| 8 workers, a query a second | 1.02, 0.68, 1.02 | 1.05, 0.91, 1.40 | 1.06, 0.31, 0.82 |
| 4 workers, a query a second | 1.05, 0.52, 1.07 | 1.06, 1.17, 1.92 | 1.05, 0.41, 1.08 |
| 4 workers, tasks of 8 s, a query every 15 s | 1.00, 3.88, 12.4 | 1.01, 11.7, 20.8 | 1.01, 3.24, 10.1 |
| Long, a query every 15 s | 1.00, 0.89, 1.31 | 1.01, 2.31, 6.00 | 1.01, 0.93, 1.11 |
| Long, a query a second | 1.02, 0.80, 2.79 | 1.02, 0.94, 5.25 | 1.01, 0.75, 2.68 |

Late binding misses the 2 s, because a query waits for a slot anew at each stage, and a large stage's tasks end in waves.
**Reserving on demand is kept.** On small clusters it cuts a lone query's median by a fifth to a half, for up to 4% more of the
job's time, and it serves a crowd as the five did. Without a priority the forty now get more of the cluster, as forty
users against one should. It has two mechanisms and six constants, but it is no shorter: the two files have 216 lines of code
where they had 176. So we did not find *one* policy that meets the figures.

**On real processes** (`benchmarks/run sharing`, with the same engine otherwise) every answer was right and no query was
refused. The machine had a load of 65 to 105 from other work, and the job alone took from 5.7 to 12.5 s, so these runs
**cannot tell the two apart**, and say nothing of either limit:

| | Job alone, s | Beside clients that pause, s | Their 99th percentile, s | That never pause, s | Theirs, s |
|---|---|---|---|---|---|
| The five | 5.7, 7.2, 11.5, 7.7 | 5.6, 7.2, 12.2, 11.5 | 0.5, 0.8, 2.6, 2.0 | 14.2, 10.9, 14.4, 10.2 | 5.8, 2.8, 3.1, 2.5 |
| Reserving on demand | 12.5, 5.9 | 14.4, 7.7 | 2.0, 1.0 | 14.2, 10.2 | 3.6, 3.1 |
| The same at 6109593, at a load of 30 to 50 | 12.6, 9.0, 12.1 | 9.9, 12.7, 17.8 | 1.3, 3.2, 3.6 | 11.6, 12.4, 25.6 | 4.3, 3.6, 7.0 |

A second pair of runs of the new policy was cut off by our own limit of 140 s. On a quiet machine the five had missed the
job's limit beside clients that never pause, at 1.33, because the clients and the coordinator share the job's cores. The
crowd has the same two slots as before, so we expect that miss to remain.

The audit of fair shares (`audit/fairness.py`) needs little CPU, so load does not spoil it. At 6109593 it held in 21 of 21 cases,
with killed workers and coordinators, and every share was within a percentage point of its due.

## Wrong guesses

1. **That a long task may be queued behind a short one.** A scan needs no input from other workers, so it took the slot while
   the query's task was still fetching. On Long a query then took 17 s. Nothing is now queued behind a small task.
2. **That the reserved slots should go by fair queueing too.** That serves forty queries a little each, and their 99th
   percentile was 2.5 s. In the order of arrival it is 1.9 s.
3. **That a newcomer needs no credit.** Taking back the large job's queued task refunds it, so the query lost its turn after one
   task, and took 0.9 s on four workers. A credit of 200 ms covers a whole query.
4. **That any worker may be reserved.** With a log write of 200 ms, tasks were taken back at every tick before they could
   start, and 9 of 3,000 seeds never ended. Only a worker whose slots are all computing is reserved now.
5. **That a job is small until its finished tasks say otherwise.** A job's first wave of long tasks then filled the lane. Running
   time counts as well now.
6. **That a crowd may have its share on top of the eighth.** With a slow log the job then took 1.23 times as long.
7. **That a job's lead may be made when it first launches.** After a takeover, jobs of one priority then had different copies of
   that priority's lead, and one of them got every slot. We found it by reading, and a transcript now covers it.
