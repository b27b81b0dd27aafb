# The fifth run at 40 TB, which became one at 20

## The questions, written before the run

Since [the fourth](the-fourth-run-at-40-tb.md), [reruns are shared out](redoing-a-wide-stage.md), large outputs are no longer copied, [connections outlast a round of 600 sources](what-width-costs.md), and tasks have less to do.
Many fixes to the commit and the store have not run at scale either.

1. How long does Full take now, with a loss every two minutes, beside the probe of its cores?
2. What does a silent wave of a fifth cost in the window, over the first time of the work that it takes?
3. Where does a worker's core go among 600 peers? The fourth run did not profile that.

One machine has neither 600 links nor cold disks. Half has the depth, but at 300 workers a home comes round to its sources about in time, so it would not show what width costs. So this takes Full's 922 machines, for two trials.

## Full's machines were refused, so this is Half

No more than 500 were to be had. So these are runs of 20 TB on 300 workers and 160 stores, on 2027-01-10, one of each, in this order. **They do not answer what width costs**, nor whether the kept connections help among 600.

| Trial | Build | Faults | Probe, µs | Seconds | Machines' CPU s | GB written, and sent | GB copied |
|---|---|---|---|---|---|---|---|
| 0 | 8eeeb875 | A loss every two minutes | 531 | **352** | 80,651 | 1,644, 1,779 | 7 |
| 1 | 8eeeb875 | A wave of 60 in the window | 528 | 427 | 95,574 | 1,644, 2,052 | 7 |
| 2 | 25c31665, from before these changes | A loss every two minutes | 535 | 377 | 85,130 | 1,774, 1,985 | 24 |
| 3 | Trial 1's, with homes that go on with their own tasks | A wave of 60 in the window | 539 | 450 | 97,896 | 1,644, 2,045 | 7 |

All four answers were right by all three checks, and have the hash of [the hard nights](hard-nights.md). No rerun lacked a cause, and there was no takeover. The cluster took 352 core-hours.

**352 s is under the target of 360, but these cores were fast.** The fourth run's took 713 µs for the probe. The hard nights' 446 s had no probe. So only trials 0 and 2 can be compared, and **the changes gained 7%**, in one run of each.

| Seconds | Before | After | The tasks' ns a scan, before | After |
|---|---|---|---|---|
| Scan | 228.9 | 224.7 | 272 | 269, and 261 and 267 in the other trials |
| Join | 94.9 | 88.6 | 105 | 113 |
| Window | 43.1 | 30.5 | 50 | 46 |
| Merge | 6.0 | 3.8 | 6 | 5 |

- **Half of the gain is the window's**, whose output fell from 83 GB to 33. The join's bytes fell by a tenth, and its tasks grew by 8 ns, both as [one machine had promised](less-after-the-scan.md).
- **The scan gained 1 to 4%, where [a Xeon had promised 12](sixteen-blocks-at-once.md).** On the head's EPYC, the decoder took 0.66 to 0.71 of libzstd's time with lanes, and 0.76 without. That is about half of the Xeon's gain.
- The older build also had longer tails in its scan and join, of 12 and 6 s against 4 and 3, which may be chance. Until 90% of the machines had finished, those two stages took 302 s before and 304 after.

## A wave costs 1.4 times its work, where it cost 1.8

From the window's start to the commit took 35 s in trial 0, and 126 and 124 s with a wave. So a wave added about 90 s, for a fifth of 311 and 335 s: **1.45 and 1.33**. The target is 1.2.

| Seconds after the wave was noticed | Trial 1 | Trial 3 |
|---|---|---|
| Scans are redone, at their first pace | 0 to 46 | 0 to 50 |
| The last scans, beside the homes' fetching | 46 to 60 | 50 to 70 |
| Joins | 60 to 88 | 70 to 92 |
| The rest of the job | 88 to 114 | 92 to 114 |

The 2,800 joins took about 25 s, where the hard nights' took 79 and their first pace gives 17.

Trial 1 showed that survivors did not run their own window tasks in the gaps, although they had the input. Orphans stood before those in their queues, and so did blocked reruns. With that mended, 4,200 of them ran beside the last scans.
**But the repair took as long**: the scans waited longer for the stores, the last ones took 20 s in place of 14, and three small stages were redone too. One run cannot tell that from no gain. The simulator gives 3 to 6 s, so the change stays.

Trial 3's join also met a real fault. One machine's disk nearly stood for 25 s, and its 77 outputs were redone. That cost about 15 s, and is in its denominator. Without it the cost is 1.4.

**What stands in the way of 1.2** is the two tails, about 12 s in all. The joins wait for the slowest scan, which shares its core with the fetching, and the orphans wait for the slowest join. To divide a long rerun would shorten both, and is [not built](pauses-on-a-small-fleet.md).

## Where a core goes

By `perf` on one worker of trial 0, for 15 s of the scan and 12 of the join. Stolen time is hidden in these shares.

| | Scan | Join |
|---|---|---|
| The task | 61% | 63% |
| The tunnel, and its kernel thread | 24% | 17% |
| Our transfers | 9% | 14% |
| The machine's upkeep, and the harness | 4% | 5% |

zstd is still a fifth of the core in the scan. In the join the probe has 7%, and the kernel's clearing of fresh pages for the task 5%. Nothing else has over 4%. Packets were of 47 KB on average as they came in during the scan, and 34 KB in the join.

## On one machine, against cffc6036

9144d1dc and cffc6036 took turns for three rounds, on an EPYC that ran nothing else. Its host was busy in the last round of 9144d1dc. [The benchmarks](../docs/benchmarks.md#against-duckdb) have the nightly job: 3.49 s against 3.75,
or 3.9 times DuckDB's speed against 3.4, where the target is 4.5. That includes all that the fixes since cffc6036 cost it.

| By round | cffc6036 | 9144d1dc |
|---|---|---|
| A hot hub, over the uniform twin | 0.98, 0.95, 0.99 | 0.86, 0.98, 1.12 |
| Two workers of 512 MiB, s | 25.8, 25.3, 25.5 | 22.5, 23.0, 25.5 |
| Their peak, MiB | 360, 368, 370 | 354, 356, 371 |

The job keeps 14.3 of its 16 cores busy, so 4.5 needs about 13% less CPU. The scan's lanes were to give most of that, and give it only on a Xeon. Small disks were not timed here.

## What went wrong with the method

Trial 3 was first started while the head still served the run before. Other machines left their markers there, so the head refused the new run's name, and 462 machines idled for three minutes.
