# Forty analysts beside the nightly job

*The leads and the fixed lane on this page have since been [replaced](fair-queueing.md).*

`benchmarks/run sharing`: 16 one-slot workers, the job at priority 1, and 40 ADBC clients, each a user of its own, that
query 100,000 scans. The clients and the coordinator share the workers' cores. The targets are 1.25 x for the job, and
2 s for the slowest 1% of queries. "Forty clients" can mean two things, so it runs both.

**The problem.** Clients that never pause made the job take twice as long. We first blamed the crowded cores. On a
quieter machine the job's events showed its long stages little slowed, and its short ones starved: one of 58 tasks took
1,535 ms, against 111 alone, with less than one task running on average. A slot is kept for a small query between its
stages, and in a crowd some query is always between stages. So every slot that came free was kept from the job. The
simulator's forty analysts arrive at a fixed rate, and had not shown it.

**The fix.** No slot is kept once small jobs hold more than a twelfth of them.

**Measured** on 50M scans, with a load of 15 to 20 from other work on the 32 cores, so the job alone varies by a third:

| Scheduler | Clients | Job alone, s | Beside them, s | Ratio of medians | 99th percentile, s |
|---|---|---|---|---|---|
| 1e559a3 | pause 2 s on average | 5.83, 4.19, 4.54 | 5.78, 5.18, 4.97 | 1.14 | 0.71, 0.72, 0.54 |
| 1e559a3 | never pause | the same | 7.99, 8.83, 6.99 | 1.76 | 2.31, 2.21, 2.06 |
| With the fix | pause 2 s on average | 5.79, 4.89, 5.56 | 5.67, 5.47, 5.50 | 0.99 | 0.71, 0.76, 0.64 |
| With the fix | never pause | the same | 5.80, 6.28, 5.66 | 1.04 | 2.49, 2.54, 2.37 |

Every answer was right, and none was refused. Clients that never pause still missed the 2 s. A sixth in place of a
twelfth was tried once, to trade some of the job's slack for them. It gave 1.65 x and 2.4 to 4.2 s, but the load had
risen to 36, so that settles nothing.

The transcript "No slot is kept for a small job while others of its kind hold some" fails without that fix.

## A counter for small jobs

**Where the time went.** Forty clients that never pause always have forty queries open, so a query takes forty times the
interval at which they finish. The jobs' events agreed: on a crowded machine a query took 2.0 to 2.8 s on average, and
1.8 to 2.0 s of that was the wait for its first slot. Preparing and planning took under 0.1 s. The queries had about three
slots, one task at a time, and a slot idled from each task's end until the next order had passed the job log. A query
has three to seven tasks, of 1 to 12 ms each.

**Options**, in the simulator, which now has clients that wait for their answers: 16 workers, 100M scans, and queries of
nine tasks and about 50 ms. Each cell has the job's time against its time alone, and the 99th percentile in seconds.

| Policy | Log write of 5 ms | Of 10 ms | Of 30 ms |
|---|---|---|---|
| One small task a slot, by shares | 1.18, 2.23 | 1.20, 2.73 | 1.17, 4.78 |
| Two a slot in the express lane, up to a count of attempts (not committed) | 1.14, 1.95 | 1.16, 2.26 | 1.13, 3.70 |
| A counter of one worker in eight, two deep | 1.14, 1.94 | 1.16, 2.27 | 1.14, 3.63 |
| Three deep | 1.15, 1.80 | 1.17, 1.95 | 1.15, 2.83 |
| Four deep, which ships | 1.14, 1.75 | 1.16, 1.84 | 1.15, 2.40 |

Two slots that are kept busy serve more queries than three that are not, and cost the job less. Raising the second
policy's count did nothing: queued attempts count against the queries' share, so they never won another slot. Hence the
counter is a set of workers, outside the shares. A task that turns out to be long has those behind it taken back after
250 ms.

**On real processes**, in turns, with 100M scans and a load of 150 to 220 from other work on the 32 cores, the 99th
percentile was 15.1, 11.6 and 8.9 s without the counter, and 8.9, 7.7 and 6.2 s with it. The job kept 11.7 to 11.9 slots
computing without it, and 11.0 to 12.4 with it. That shows the direction only, and says nothing of either limit.

**One lane in place of two.** The counter was at first half of a wider [express lane](sharing-slots.md), of one worker in
four. The other half had little left to do, so the two are now [the same eighth](../crates/scheduler/src/express.rs)
(f24fa8a). In the simulator, with a later scheduler than above:

| | Log write of 5 ms | Of 10 ms | Of 30 ms | One query a second: median, 99th percentile |
|---|---|---|---|---|
| A lane of a quarter, half of it a counter | 1.12, 1.78 | 1.12, 1.84 | 1.13, 2.49 | 0.38, 0.70 s |
| One lane of an eighth, which ships | 1.10, 1.78 | 1.10, 1.86 | 1.11, 2.48 | 0.40, 0.70 s |
| And six deep (not committed) | 1.11, 1.76 | 1.10, 1.90 | 1.10, 2.17 | 0.40, 0.70 s |
| Four deep, and no slot kept between stages (not committed) | 1.10, 1.78 | 1.10, 1.86 | 1.11, 2.48 | 1.21, 2.50 s |

So the slot that is kept between stages stays. On eight one-slot workers a lone query's median rose from 0.40 to 0.63 s.
On real processes, at a load of 35 to 70 from other work, the job took 1.45 times as long with two lanes and 1.54 with
one, and the 99th percentile was 3.8 and 5.2 s against 4.4 and 4.0. Runs of one kind differed by up to half, so that
settles nothing.

**Two passes over the lane.** [Dispatch](../crates/scheduler/src/dispatch.rs) gives small jobs the lane's free slots,
then hands out all other room by the shares, and only then queues small tasks in the lane. One pass would be simpler.
In the simulator, with 16 workers and a log write of 10 ms (neither variant was committed):

| | Forty that never pause: job, slowest query | Twenty queries a second: job, median | Forty at once, idle cluster: slowest |
|---|---|---|---|
| Both passes, which ships | 1.10, 1.93 s | 1.09, 454 ms | 577 ms |
| One, after the shares | 1.08, 3.16 s | 1.06, 860 ms | 540 ms |
| One, before the shares | 1.10, 1.93 s | 1.09, 470 ms | 614 ms |

The last loses little here, where each stage of a query is one short task. But it queues tasks four deep while other
workers idle, and every job is small at first, so both passes stay.

**The limits.** An eighth of the cluster is all that a crowd is sure of beside an urgent job, so on eight workers the same
crowd waits 2.9 s, and under eight there is no counter. The benchmark's clients and coordinator also share the workers'
cores, which the simulator leaves out.

## What a small query costs the coordinator

On a quiet machine, clients that never pause made the job take 1.28 times as long (0bad4ec), of which the lane explains
1.14. The rest had to be CPU that is spent outside it. A profile of the coordinator under 40 such clients showed that our
"planning took under 0.1 s" had hidden two wastes. Its busiest function was zstd: each query sampled its tables' files
twice, once when it was prepared and once when it was run. And each of those began a thread, whose memory had to be zeroed.

| | Coordinator's CPU for each query, ms |
|---|---|
| a0577fc | 43.2, 37.4, 36.2, 41.0 |
| Tables whose files have not changed are [remembered](../crates/tables/src/pin/cache.rs) | 30.4, 30.6, 33.1, 31.9 |
| And planning threads are reused | 25.4, 26.7, 27.6, 29.2 |

In turns, on a busy machine. The clients themselves take 15 to 19 ms for each query. We did not remember listings or
plans, since a query must see the newest files and its own `now()`.

## A ratio of 1.68 that we could not repeat

One invocation on another machine gave 1.68 beside clients that never pause, where 1.33 had been published. So we ran two builds in turns, twice each
with two rounds, at a load of about 40 on the 32 cores:

| Build | Alone, s | Beside them, s | Ratios of medians | Queries | Median query, s | Added CPU for each query, ms |
|---|---|---|---|---|---|---|
| An older one, which calls itself dc6f9801 | 3.87 to 4.59 | 5.33 to 5.66 | 1.37, 1.30 | 322 to 415 | 0.53 to 0.74 | 67 |
| That of this entry | 3.39 to 4.07 | 4.80 to 5.34 | 1.33, 1.36 | 396 to 452 | 0.38 to 0.47 | 62 |

That shows no regression, and does not explain the 1.68. It does explain the miss. The queries add 27 s of CPU to the job's 51: 17 in the workers, 7 in the
coordinator and 3 in the clients. Sixteen cores need 4.8 s for the sum, so they are full, and the limit needs cheaper queries or fewer of them.
