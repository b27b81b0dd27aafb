# Redoing a wide stage at its first pace

**The problem.** On [300 machines](hard-nights.md), a silent wave of a fifth cost 162 s for 90 s of lost work. The scans were redone at full speed, and the joins at a third of theirs.
A first run has a home, which reads a wide range of each output once. A rerun had none, so it read 1.5 KB of each of 18,000 outputs by itself.

## The model

`simulate wave WORKERS SEEDS` plays the night at the costs of [the fourth run](the-fourth-run-at-40-tb.md), and loses a fifth of the workers 10 s into the window. Its *cost* is the time that this adds, over a fifth of the time until then.
It was fitted to the calm run alone. It then gave a cost of 1.5 to 1.6 where the machines gave 1.8, and the same needless copies.

| Each row adds to the last | 100 workers, two seeds: calm s | With the wave | Cost | 300 workers: calm s | With the wave | Cost | Reads, millions |
|---|---|---|---|---|---|---|---|
| Before | 582, 576 | 752, 746 | 1.64, 1.63 | 575 | 733 | 1.53 | 113 |
| Reruns and orphaned readers are shared out | 582, 576 | 704, 693 | 1.18, 1.12 | 575 | 699 | 1.20 | 59 |
| No copies of a large stage's large outputs | 565, 568 | 696, 695 | 1.28, 1.24 | 555 | 683 | 1.29 | 57 |

The last row is sooner in both runs. Its cost is higher since the copies had spared a twelfth of the reruns.

## Sharing out

When a homeless rerun's turn comes, and its stage has more than two for each slot, they are divided among the workers by speed, in runs of neighbours. From there on they take the path of first runs: a prefetch,
waves on a small disk, and thieves at the end. The same holds for wide readers whose homes are gone.

Scans are the larger tasks, so they are handed out first. The joins' turn then comes as the last scans start, by when all the victims have been noticed and their replacements have joined. The homes fetch the surviving
outputs while those scans run, and the rest at a pace as they come. That is all the overlap that pays on one core, which is busy either way.

A small input is not fetched early, by the rule of first runs. Its reruns are shared out once it is whole. Until then, three workers that died 50 ms apart had one repair shared out three times, and each late scan
fetched for each of those: 6.0 to 7.2 requests for each rerun, in place of 3.0 to 4.1.

While its reruns lack an input, a home goes on with its own first runs, and the orphans that it was given come after those. [The real machines](the-fifth-run-at-40-tb.md) showed the need for that, and no gain from it.
The model gains 3 and 6 s on 100 workers, for costs of 1.25 and 1.18.

A home's queue has earlier stages first, or a blocked task could stand before the rerun that it waits for. Thieves take from the stage at its front.

| What we tried first | What happened |
|---|---|
| Bundles on demand, as for first runs without a home | Not built. Each bundle is a worker's part of what is left, so a worker would take about three, and read every output three times |
| Sharing out whenever there are enough reruns | With four sick workers of five, a job took 136 s in place of 20, since a home is hard to take tasks from. So it is done only if finding a task's input would add a tenth to its time |
| Earlier stages first for every rerun, and not only at a home | No gain that we could see. With one worker of 12 lost every 2 s, 4 runs of 16 did not end in five times the calm time, with it or without. It only changed which four |
| A rerun that is withdrawn for a small query keeps that worker as its home | One of 400 mostly sick clusters passed its limit. Such a rerun goes to any worker, as before |

A single loss is not shared out on a large fleet: its 55 joins go to 55 workers. Nor is anything while the disks are short, where each rerun goes to a disk that it fits.

## Copies that spared nothing

An output was copied if redoing it took 20 times as long as a copy. The night's outputs are at about half of that, so every task that happened to take twice the usual time qualified, up to the budget of a tenth.
But a loss redoes all of a worker's outputs side by side, so copies of the slowest few spare no wait. Now an output of over 4 MiB is not copied for its own sake if its stage has more than eight tasks for each worker.
Checkpoints, copies amid churn, and handovers are as they were.

Raising the 20 to 100 gained the same on the night, but small disks then redid more, and one job on them failed.

## What it costs elsewhere

Three seeds each, before and after, in simulated seconds.

| | Before | After |
|---|---|---|
| Half, with three single losses | 573 to 581 | 566 to 577 |
| Long, with 30 losses | 269 to 271 | 268 to 271 |
| Long, with Rough's pauses and losses | 228 to 243 | 231 to 243 |
| Lean's depth on 60 workers, with three losses (two seeds) | 1,687, 1,716 | 1,677, 1,704 |

## On one machine

A hundred workers ran the nightly job over 12 million scans with `partitions=10000`, and a fifth were killed as the window began. The figure is the join's reruns a second, over its first runs a second, in three turns at a load of about 100.
Four fifths of the workers are left, so 0.8 is to be expected at best, but a run lasts under half a second and is noisy.

| Each row adds to the last | The pace | Requests for each rerun, among 12 workers |
|---|---|---|
| Before | 0.28, 0.28, 0.33 | 10.8 |
| Sharing out | 0.66, 0.90, 0.49 | 2.0 to 2.9 |
| A thief's reruns stay together | 0.76, 0.96, 0.55 | 1.3 to 1.9 |

On a machine of its own, in turns, cffc6036 then gave 0.20 to 0.39 in nine runs, and 0.33 at the median. 9144d1dc gave 0.31, 0.97, 0.95, 0.78, 0.92 and 0.65 while the host was quiet, and 0.50, 0.31 and 0.53 while it was busy.
So the median is 0.85 on a quiet machine, and 0.65 over all nine, against a target of 0.7. The one slow run of the first six was not traced.

With 1,000 to 2,500 partitions a worker has only three to six reruns, and the gain was within the noise.
