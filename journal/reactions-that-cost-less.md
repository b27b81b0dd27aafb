# Reactions that cost less than the fault

## The problem

In [the first run at 40 TB](the-first-run-at-40-tb.md), pauses of 369 s in all were answered with 107,700 slot-seconds of reruns. Of the 13,592 reruns
of living workers' outputs, 11,965 followed "it has paused", 928 "fetches from it keep failing", and 699 "it kept its readers waiting". None followed a
silent host that came back, so that rule was left alone. [The old rules](going-round-a-sick-worker.md) were each tuned for one fault among 16 workers.

## First, a simulator that fails

It had predicted 590 s. `simulate night` (2e479b1) charges the coordinator for each look and message, lets transfers take five sixths of a task's core, and
shows uneven cores in heartbeats. For 600 workers it has a loss every two minutes, a pause every second, ten links that stall for 1 to 8 s, and every 80 s
a sixth of the workers that are heard only in spells. Those bursts are put in by hand. In the real run most came from the coordinator's own lag.

Seeds 0 and 1 of `simulate night real 2`. The calm night takes 614 s.

| Scheduler | Wall s | With a takeover in the join | Verdicts | Living workers' outputs redone | Sent / written |
|---|---|---|---|---|---|
| The real run, at 31a55ce | Stopped at 1,650 | | Over 960 | 12% | 2.1 |
| Old rules, with cheap dispatch and prefetches that survive (2e479b1) | 861, 952 | 922, 947 | 1,164, 1,232 | 11%, 14% | 1.26, 1.29 |
| New rules (91e6c42) | 692, 701 | 692, 707 | 2, 5 | 0, 0 | 1.10, 1.09 |
| The same, with later changes | 692, 707 | 714, 707 | 0, 1 | 0, 0 | 1.10, 1.10 |

Under the old rules the oracle stops five of six nights, for work that was redone on account of a sound worker. Its checks of precision were switched off for that row.
31a55ce's own scheduler, put under this simulator with its searches free of charge, was stopped so in four of four, after 437 to 565 s. Without those checks we gave up
on it after 8 CPU-minutes for each night, so it has no row.

With real processes, `test_bursts_of_short_pauses_redo_nothing` fails on 31a55ce. A small Rough (36 workers, 30 million scans, one run each, at a load of over 100 on 32
cores) showed no loop in either build. Its harsher twin redid 70 outputs of living workers on 31a55ce, and none now. Its times were noise: 59 to 61 s in all four faulty runs, against calm runs of 47 and 40 s.

## The design

1. **Delay excludes, and exclusion only stops launches.** So a wrong verdict costs one worker 30 s.
2. **Outputs are redone once they have been awaited as long as redoing takes**, with their lineage, and within one budget. A pause no longer
   condemns a worker because it was excluded before. That one clause had caused seven reruns in eight.

Common trouble is charged at a quarter. It begins at a tenth of a large cluster, where it had needed a half.
The scheduler has 73 constants where it had 80, and `stragglers.rs` is four files with a job each. **It is no shorter**: 4,505 lines against 4,508.

Seconds that one sick worker of 16 adds to its job (`simulate sick 40`):

| Rules | Hung disk | Slow disk or link | Lossy link | Drops large packets | Starved of CPU |
|---|---|---|---|---|---|
| Old | 24.6 | 6.4 | 11.0 | 12.0 | 5.3 |
| New | 24.6 | 5.5 | 9.8 | 11.9 | 5.3 |

A later job pays 1.5 s for a slow disk or link where it paid 1.3, and 0.4 s for a lossy one where it paid 0.7.

## What each rule is worth

Each was switched off alone, at 91e6c42. *Broken* is the mean time of 1,000 seeds with workers that are broken for good, and of 1,000 with four kinds of defect. *One sick* is what one of 16 adds to three jobs, over
30 runs. *Late* counts the clusters of 100, with four of five workers sick, in which a short job took 45 s. The nights are two of 150 workers. No seed broke a promise in any row.

| Without | Broken, s | One sick, s | Late | Verdicts in a night | Needless reruns |
|---|---|---|---|---|---|
| Nothing | 56.4, 58.5 | 10.8 | 0 | 1, 1 | 0, 0 |
| Waiting as long as redoing takes | 54.1, 55.7 | 10.8 | 0 | 1, 1 | **39, 66** |
| Common trouble | 55.7, 58.0 | 10.8 | 0 | **40, 37** | 0, 0 |
| Probation | **60.0, 62.3** | **14.7** | 0 | 1, 1 | 0, 0 |
| Not waiting 25 s for a worker that was awaited in vain | **57.9, 60.1** | 11.2 | 0 | 1, 1 | 0, 0 |
| Sparing the last worker that gets on | 56.2, 58.4 | 10.8 | **12** | 1, 1 | 0, 0 |
| A cut's time running for both ends | 56.9, 59.5 | 10.8 | **2** | 1, 1 | 0, 0 |
| Less patience with cuts when a third are unfit | 56.1, 58.6 | 10.8 | **2** | 1, 1 | 0, 0 |
| Checking all disks | 56.8, 60.3 | 10.9 | **1** | 0, 2 | 0, 0 |
| Blaming the end that proved slow | 56.7, 59.0 | 10.8 | 0 | 2, 2 | 0, 0 |
| Readmitting a bypassed source's readers | 56.8, 58.7 | 10.8 | 0 | 1, 1 | 0, 0 |
| Charging for overtaken attempts | 56.5, 58.5 | 11.0 | 0 | 1, 1 | 0, 0 |
| Clearing a reader that reaches most sources | 56.1, 58.4 | 10.8 | 0 | 0, 1 | 0, 0 |
| The budget | 56.3, 58.6 | 10.8 | 0 | 1, 1 | 0, 0 |
| Counting bytes as work | 56.4, 58.5 | 10.8 | 0 | 0, 0 | 0, 0 |
| Patience while all are starved | 56.4, 58.5 | 10.8 | 0 | 1, 1 | 0, 0 |

So the wait costs broken clusters 4 to 5%, and the last seven rules gain little or nothing in these seeds. They stay for cases that the scenarios or the record show and these seeds lack:
449 real verdicts were of workers that were busy moving bytes. The budget is the bound for a cascade that nobody has thought of.
Without the wait, the budget, common trouble and bytes together, these nights had about 70 needless reruns and no collapse. Most of the gain is from the clause that was deleted.

## What went wrong on the way

- **Two waits still added up.** After 25 s for hung disks, a rerun went to a worker whose mount hung, for 30 s more: 5 seeds of 100. A job now waits long only once, and none of 200 does.
- **The wait could repeat for ever.** One late heartbeat of the last worker readmitted the others, which stopped its reruns. It now takes 2 s, and a task that has fallen back waits no more.
- Blaming a worker that hears no orders before its peers mended two seeds, and showed that loop in two others.
- A reader that froze while its source was stalled went on accusing it, by its last heartbeat. So a stall of 20 s reran outputs, in one seed of 20,000.
- A calm run at the real size raced a task on a slow core, which transfers had slowed from 2.6 to 5.2 s. Their time is no longer held against an attempt.
- We thought that the known issue of a sound worker blamed among a few was closed, since its seed passed. Other seeds show it: 4 of 80,000 with a sick worker, where 31a55ce has none in 15,000.
  At 7fe8d02 it was 2 of 20,000, and one of 60,000 of the other kinds redid a sound worker's output (seed 2000006060). With four of five sick, 2 clusters of 1,000 take 46 s, where the old rules had 1 of 400.

## What limits the night now

Slots stand empty for 110 s of seed 0's 692, against 35 s of the calm night's 615. That is all of the difference, since its six losses redo only 323 outputs. The scan has under 2 s of it, so its
tail is not the trouble here. Each of the eight later stages has 1 to 18 s. We infer that each waits at its end for whichever worker is paused or link is stalled just then, as one nearly always is.
No rule of blame can shorten that. Fewer stages would.

## Rough at full size: a miss

Three seeds took 89 to 94 s, which is 4.1 to 4.5 times the calm run, against a target of 1.25. 31a55ce took 96 to 108 s. Its ratio was better,
3.3 to 3.7, only because its calm run took 29 to 32 s and not 21 to 22. Neither build gave a verdict or redid a living worker's output, so Rough does not show the loop, and these rules cannot help it.

The workers' CPU rose by only 11 to 19%, so they waited. We infer, and did not trace, that they wait for pauses: a task reads from all 300 workers, six of which are always paused, so every round of
fetching lasts as long as the longest of those pauses. This shuffle is too small for each pair of workers to get homes early. Fetching a whole stage's input in one round, while its producers run, is the thing to try.
[A later page](going-round-a-pause.md) has the trace, and what came of that.

The harsher run has no figure at this size. It was not begun for 31a55ce, and for the new build our limit of time ended it, unfinished, in all three tries.
The calm job on 16 workers took 4.6 to 5.3 s in six runs, against 5.0 to 5.9 s for 31a55ce.
