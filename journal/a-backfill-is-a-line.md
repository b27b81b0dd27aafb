# A backfill is a line

**The problem.** Thirty nights of one user had even shares. So all held their shuffles at once and ended last, and on disks of 17 times one night's shuffles
[five failed, and small queries stopped for 45 s](limits-of-scale.md). `--max-running 2` cured that, and queued small queries behind the whole month.

**The choice.** [line.rs](../crates/scheduler/src/line.rs) runs a user's large writes oldest first. [crowding.rs](../crates/scheduler/src/crowding.rs) sets the youngest job aside on full disks.
[forecasts.rs](../crates/scheduler/src/forecasts.rs) stops a job that cannot fit alone.

## What each part gains

`simulate backfill 10 6 15`: ten uneven nights on six workers, with small queries. Each cell is the time of all over that of one after another, and then the first commit over that night alone.
Each row changes one thing.

| Disks over the largest night's shuffles | 17 | 4 | 1.5 |
|---|---|---|---|
| **What ships** | 1.03, 1.26 | 1.02, 1.26 | 1.02, 1.18 |
| Even shares, with the youngest set aside | 1.06, 6.46 | 1.59, 6.35 | 1.91, 5.12 |
| No admission by forecast | 1.03, 1.26 | 1.03, 1.26 | 1.07, 1.34, and a query waits 13 s |
| Later nights may queue a task ahead | 1.05, 1.44 | 1.03, 1.38 | 1.03, 1.25 |
| Later nights fill no idle slot | 1.02, 0.99 | 1.02, 0.99 | 1.00, 1.01 |

With four nights on 40 workers:

| | 17 | 4 | 1.5 |
|---|---|---|---|
| **What ships** | 0.97, 1.28 | 0.97, 1.29 | 1.01, 1.24 |
| Later nights may queue a task ahead | 0.99, 1.85 | 0.99, 1.84 | 1.01, 1.47 |
| Later nights fill no idle slot | 1.00, 1.00 | 1.00, 1.00 | 0.99, 1.01 |

**We had expected more of filling.** It gains 3% on 40 workers and nothing on six, and delays the first commit by a quarter: each of ten stages finds its slots taken by scans of several seconds. These nights have 15 scans
a worker, and with six of them one seed had 1.40. The real night has 60, and with that many the first commit comes at 1.14 (`simulate backfill 4 6 60`). In that run one small query took 31 s on the smallest disks,
against 1.5 s without filling, and we have not traced why. Filling stays because the simulator leaves out what a real job idles for, which is planning, a slow last task and its start, and because
without it one hung task would stop the whole month.

With real processes, thirty nights of 5 million scans on four workers and disks of 17 times one night's shuffles took 33.6 s, against 32.9 s two at a time. None failed, and the first committed after 3.4 s.
No small query took over 0.3 s, or 0.7 s with `--max-running 2`, where it had been 59. Two more runs, at a load of 80, took 61.0 s against 51.3 and 52.1 against 53.3, with first commits after 5.3 and 5.0 s
and queries of up to 1.2 s. So the ratios are 1.02, 1.19 and 0.98, and a quiet machine must say whether the second is noise.

## Options not taken

| Option | Why not |
|---|---|
| Oldest first for queries too | Without `--users` everybody is one user, so one runaway would stop every later query of over a second |
| Admit in the coordinator, before a job starts | Its size is known only from its tasks, and a job that has not started cannot fill a gap |
| Hold jobs by other users' forecasts too | One month, or one runaway with a vast forecast, would hold up everybody while the disks are still empty |
| Resume the jobs that were set aside one at a time | Forty analysts would then follow the night in single file |
| Let any query pass `--max-running`, and hold it if it turns out large | It keeps its planning process, so a few large ones would close the way. The input's size is known before |

## Failing a job by its forecast

The first tasks of a scan are no sample: a filter may pass only the first files, and a job that fits must not fail. So they only raise the question. Up to 32 evenly spaced tasks then go first, the largest
of them is left out, and the rest count for four fifths. The need is one stage's output, with the inputs that all its tasks read. It has no lineage and no prefetch, so a job near the edge still fails the old way, on full disks.

The size of the join is not forecast from the scan. A guess is good enough to hold a later night back, and not to fail one. So the night on disks of 0.8 times its shuffles is told at the start of its join.

The job is told at once, but fails only after the grace, and is held against the most room that it has seen. A fleet that is growing, or has just lost half its workers, would otherwise fail it.
