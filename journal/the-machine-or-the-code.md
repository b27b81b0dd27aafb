# Three figures got worse: the machine, or the code?

**The problem.** From 0bad4ec to e3973e1, `late-scans` went from 8.7 s to 9.7, the job of the real size from 24.5 s to 34, and
the worst CPU under a fault from 1.06, 1.03 and 1.12 times the calm run's to 1.30, 1.13 and 1.20. The two sets were measured
hours apart, and the scheduler, the planner and the shuffle had all been reworked in between.

**How we compared.** The Xeon has no counters of instructions, and had two to three times as much work as cores. Taking
turns would have measured the minute, so 0bad4ec and df3c8dc ran **at the same time, on the same four cores**, and suffered
alike. Compare only within a pair. The engine of df3c8dc is that of e3973e1, but for a check on priorities.

| Three pairs | 0bad4ec | df3c8dc | Sum / sum |
|---|---|---|---|
| `late-scans`, 100M scans on 16 workers, CPU s (answers not checked) | 283, 232, 249 | 272, 238, 240 | 0.98 |
| The real size, both coordinators' CPU s | 60.0, 62.3, 69.9 | 56.5, 51.1, 66.2 | 0.90 |
| The real size, wall s | 54.4, 52.0, 62.1 | 50.3, 48.0, 57.6 | 0.93 |

Three more pairs of the real size were lost. In one, the coordinator of 0bad4ec found its port taken, which 66cb3bc has since
mended. In two, neither side had made its input files within the 100 s that we gave it.

The faults of `benchmarks/losses.py`, on 20M scans and 16 workers, summed over five seeds. Every answer was exact. *Work* is
the input of all tasks that were started, over that of the tasks planned, so it does not count slow cores.

| Fault | CPU s, 0bad4ec | df3c8dc | Reruns, 0bad4ec | df3c8dc | Work, 0bad4ec | df3c8dc |
|---|---|---|---|---|---|---|
| None | 166 | 172 | 0 | 0 | 1.000 | 1.000 |
| Three workers killed | 176 | 177 | 33 | 37 | 1.069 | 1.078 |
| Three given notice | 191 | 180 | 2 | 2 | 1.008 | 1.005 |
| The coordinator restarted | 175 | 170 | 0 | 0 | 1.000 | 1.000 |

**The answer.** We find no sign that the code got worse. The two builds differ by up to 18% in a single pair, either way,
and their sums by 6% at most, except where the newer is faster. The published runs agree: a notice and a restart reran no
task at either commit, so their extra CPU was not extra tasks, and kills reran 127 tasks at e3973e1 against 162 before.

**What this does not show.** Four crowded cores hide time that a job spends waiting, and a loss of a few percent is within
the noise. The limits on the worst run's CPU were missed as published, and stay missed until a steady machine says otherwise.

## From 2 workers to 16

The CPU for each scan may rise by 20% from 2 workers to 16, and rises by more.
At 0bad4ec, more than half of the rise was busy cores slowing each other. To show that, eight separate clusters of 2 workers each ran
the whole job at once, on the same 16 cores of an EPYC. CPU seconds for one job, in turns, answers not checked:

| | Each run | Median | / 2 workers alone | Of which in the kernel |
| --- | --- | --- | --- | --- |
| 2 workers alone | 66.0, 59.9, 58.7 | 59.9 | 1.00 | 4.5 |
| 2 workers, eight times at once | 83.7, 68.1, 71.1 | 71.1 | 1.19 | 4.1 |
| 16 workers | 84.6, 78.1, 78.7 | 78.7 | **1.31** | 7.4 |

So on an equally busy machine, 16 workers cost 1.11 x what 2 do. Under half of that is in the kernel, where each worker
must first touch its memory. [A smaller heap](keeping-a-worker-within-its-memory.md) did not lower it.
