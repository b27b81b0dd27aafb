# Planning in child processes

**Problem.** A query of 567 bytes, `SELECT x+x AS x FROM (...)` nested 22 deep under a filter, cost the coordinator 620 MB
for good, each time. Planning ran on a thread, and [the allocator abandoned](the-fuse.md) a thread that took too much, but
could not free what it held. A cancel did not stop planning at all. In front of that stood forecasts, which weighed the
syntax, types, macros and constants, and which also refused honest queries: a constant list of 200,000 numbers, for one.

## Where the boundary goes

| Option | What crosses | Why not |
|---|---|---|
| A dry run in a child, then planning again in the coordinator | The script | Every query is planned twice, and the stage planner stays unguarded |
| SQL to the optimized plan in a child | The logical plan, in DataFusion's protobuf | The stage planner expands a `CUBE`, compiles patterns and recurses over the plan, so the coordinator could still be harmed. The plan's encoding is a second place for wrong answers, and its decoder refuses deep plans |
| Many jobs in one child | As below | Killing it for an analyst's query would make the nightly job plan again |
| **The whole planner, one job to a child** | The prepared script, encoded stages, and output statistics | Chosen |

Only the last was built. It needed little that was new, because [the planner is a function that waits](planning-as-a-function-that-waits.md):
its `Runner` became a socket. Stages were already encoded for the job log, so the coordinator now never decodes a plan. And
a child that is killed is replaced as a coordinator is, by planning again from the log.

Three details keep the processes few and warm:

- A job holds no child while it is queued, nor once its last stage is planned. So a query of one stage holds one for a few
  milliseconds.
- The child that prepared a job keeps the optimized plan, and is the last that another job would take. If it is taken all
  the same, the query is only optimized again.
- The child that was freed last is used first, so its cache of sampled tables is the warmest. One that has grown past
  64 MiB is ended instead.

## Limits

One limit would not do. A script must be stopped at about 512 MiB, but 400,000 files need over 500 MiB to list and to plan.
So the child moves its own limit: it is lifted while files are listed, and while stages are planned it grows with the
encoded size of the files and statistics that the child was sent. The parent watches only an outer limit.

We kept a limit of CPU time, although a cancel now works, because some queries take for ever without allocating (forty
`WITH` queries that each use the one before twice), and their author may have gone home. We first chose 30 s, but honest
scripts came close on a busy machine: 1,400 `UNION ALL`s took 19 s, and a `VALUES` of 40,000 rows 13 s. It is 60 s, and a flag.

**The price** is that such mistakes are no longer refused at once. The 567 bytes fail after 7 s, views that double after 13,
and `WITH` queries that double after the whole 60. Each takes one core of the coordinator meanwhile.

**Huge constants** went from a forecast to a check. A constant used to be refused above 1 MiB. Without that limit, the
optimizer folded `generate_series(1, 6000000)` and then spent 5.4 s copying and naming it. Now a result over 1 MiB is
[not folded](../crates/sql/src/fixes/huge_constants.rs), and a task computes it: 0.4 s. What is folded all the same is
limited where it would do harm, at 64 MiB for the encoded plan of a stage.

## What it costs

Planning on a thread (43c5ec9) against planning in children (dbc48a8), which also gained overflow checks and operators'
profiles meanwhile. The queries are those of `benchmarks/run latency`, on 150,000 rows. Each cell is the difference of two
medians in milliseconds, from 50 to 150 alternating runs, for each of three rounds. The machine had a load of 53 to 140 on 32
cores, so differences of a few milliseconds are noise.

| | Constant | Filter | Group and sort | Join | Window |
|---|---|---|---|---|---|
| A running cluster, over Flight SQL | -1, +1, 0 | +2, +3, +1 | +2, +1, +2 | -1, +2, +2 | +2, 0, +2 |
| A running cluster, by `reweave sql -c` | -4, -3, 0 | +1, -2, -1 | +2, -1, -1 | -2, +4, 0 | -17, -9, 0 |
| `reweave sql -c` with a cluster of its own | +4, +7, +1 | +14, +16, +5 | +12, +11, +5 | +19, +3, +10 | -1, +16, +5 |

So a running cluster pays about 2 ms, against a target of 10. Two shorter rounds before these were noisier: up to 7 ms on a
running cluster, and up to 27 with a cluster of its own. **That last case misses the target on a crowded machine**, and just
meets it in the third round, at a load of 53. The query must wait for the planner's process to start, where it used to be
prepared while the workers started. Planning on a thread for one's own cluster would avoid that, but would be a second way to
plan, and a mistake could then fill the user's machine.

With 40 analysts beside the nightly job (`benchmarks/run sharing`, 20M scans, 8 cores, load over 100, two runs each):

| | The job, against alone | Queries answered | Refused | Median, s | 99th percentile, s |
|---|---|---|---|---|---|
| Threads, with pauses | 1.19 | 75, 83 | 0 | 1.9, 0.8 | 3.4, 2.0 |
| Children, with pauses | 1.28 | 124, 113 | 0 | 1.1, 0.8 | 2.4, 1.6 |
| Threads, no pauses | 1.58 | 167, 147 | 0 | 2.2, 2.7 | 4.1, 4.6 |
| Children, no pauses | 1.25 | 150, 148 | 0 | 2.6, 2.7 | 4.1, 4.2 |

These do not tell the two apart, and the machine was too busy to judge either by the benchmark's own targets. The pool grew to 42
processes of 454 MiB in all, and none had to be replaced.

At the real size (`real_size --restart`, one run each), the coordinator and its planners together peaked at 1.3 GiB for
the nightly job and 2.2 GiB for `late-scans`. One process took 1.4 and 2.0 before, for somewhat different plans. Tasks finished again
9 and 11 s after the coordinator was killed, at a load of 70 to 95.

**It is not less code.** The forecasts and the abandoning of threads were some 350 lines, and the pool, the child and
their messages are some 430. With the flags, the change added 111.

**What is left.** The commit still replays the output table's log in the coordinator's own process. It is the one path that
must happen exactly once, and moving it would replay each log twice.
