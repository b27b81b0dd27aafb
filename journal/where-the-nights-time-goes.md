# Where the night's time goes, beside the limit

One table for each run of the whole 40 TB. [`phases.py`](../benchmarks/cluster/phases.py) makes it. Each is of 178 workers, unless it is called Full.

## The limit

Each worker has 1.124 billion scans, one core, and a link of about 100 MB/s.

| Bound | Counted as | Seconds |
|---|---|---|
| The link | 35.2 bytes a scan of input and 17.7 of shuffles, each received once, and some small stages | 620 |
| The core, on a network that costs it nothing | 237 ns a scan, the sum of [each operator's floor](twice-as-fast.md), measured as a loop by hand | 266 |
| **The core of these machines** | Those 237 ns, and the 407 ns that their tunnelled network took for a scan's bytes in [Half](half-of-the-night.md). Other guests take 17% of each core | **872** |

So the test machines cannot do it in under about 14.5 minutes, and over three fifths of that is their network's. With real links the limit is 10.3.

## Before: 0.1.0, 1,869 s, or 2.1 times the limit

This is [the second run](the-second-run-at-40-tb.md), read again before any change was chosen. The times are from its events, and count from each phase's start. Its samples of each machine were not kept, so
the shares are its report's, for the whole phase. With tails this short, that differs by under 2% from the time until 90%, except in the merge. *The rest* is time stolen by other guests, and idle time is not divided further.

| Phase | Half done, s | 90% | Last | Computing | Moving bytes | Idle | The rest | Why the last 18 were last |
|---|---|---|---|---|---|---|---|---|
| Scan | 915.5 | 916.4 | 917.3 | 47% | 34% | 2% | 17% | All were slower machines |
| Join | 179.0 | 179.8 | 181.9 | 69% | 22% | 5% | 4% | 9 were slower, and 9 had an ordinary last task |
| Summaries | 561.8 | 564.9 | 565.2 | 3% | 37% | **53%** | 7% | All waited for input |
| Window | 159.1 | 161.9 | 163.4 | 51% | 31% | 11% | 7% | 14 waited for input, and 4 were slower |
| Merge | 20.9 | 22.8 | 25.8 | 29% | 46% | 11% | 14% | All were slower |
| Listing, planning, short stages, commit | | | 15 | | | | | |

**There is no long tail**: all five come to 8 s. The idle machines waited for their sources' disks, which read 4.4 bytes for each one sent. So:

1. The summaries waited, which calls for other coordination: [waves](shuffles-on-a-lean-fleet.md), and no pass over the rows at all.
2. Everywhere else the machines were busy, so each must have less to do: a cheaper scan, and cheaper expressions and aggregates.

## After waves, counts and a cheaper scan: 1,768 s, or 2.0 times the limit

This is [the third run](the-third-run-at-40-tb.md), with a loss late in each large phase. Shares are measured, and are of the time until 90% of the machines had finished.

| Phase | Half done, s | 90% | Last | Computing | Moving bytes | Stolen | On disk | Task waits | Slot waits | Why the last 18 were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Scan | 946.6 | 947.9 | 949.8 | 46% | 36% | 18% | 0% | 0% | 0% | All were slower machines |
| Join | 350.7 | 352.4 | 353.8 | 63% | 25% | 8% | 0% | 0% | 4% | 9 were slower, 8 had an ordinary last task, and 1 waited for input |
| Window | 407.1 | 410.3 | 413.4 | 25% | **47%** | 15% | 0% | 0% | 13% | 16 had an ordinary last task, and 2 were slower |
| Merge | 16.0 | 19.9 | 22.1 | 41% | 27% | 8% | 1% | 0% | 23% | 13 had an ordinary last task, and 5 were slower |
| Planning, short stages, commit | | | 27 | | | | | | | |

The waiting is gone, and there is still no tail. The machines are busy, so each must have less to do. What stands in the way, from the largest:

| Seconds of each worker | What | The measurement |
|---|---|---|
| 335 | The scan's bytes through the kernel and the tunnels | On one worker in the scan, the tunnel's three processes had 25% of the core, and the task 48%. No engine avoids most of this here |
| 264 | Other guests | Steal time |
| 225 | The scan's tasks, above their floor | 390 ns a row, where zstd, parsing and one shuffle's floors come to about 190 |
| 196 | Moving the window's input | 18 ns a byte. 6.6 of those are in our worker's own process, which handles each block of 1.5 KB by itself. It has not been profiled at this shape |
| About 190 | The join's tasks, above their floor | 196 ns a row, where the second run took 111. Slower cores may explain half of the rise. [Counting](counting-while-shuffling.md) is the suspect for the rest |
| About 55 | Empty slots in the window | 34% idle in one early half minute, as the first waves came, and 45% for a minute after the last loss |

## After cheaper tasks: Lean 1,554 s, or 1.8 times the limit, and Full 606 s, or 2.3 times

These are [the fourth runs](the-fourth-run-at-40-tb.md). On 600 workers the limit is 259 s.

| Run | Phase | Half done, s | 90% | Last | Computing | Moving bytes | Stolen | Task waits | Slot waits | Why the last tenth were last |
|---|---|---|---|---|---|---|---|---|---|---|
| Lean | Scan | 885.1 | 886.2 | 887.3 | 41% | 39% | 20% | 0% | 0% | All were slower machines |
| | Join | 237.1 | 241.1 | 244.8 | 54% | 31% | 9% | 0% | 6% | All had an ordinary last task |
| | Window | 374.5 | 378.3 | 383.6 | 19% | **53%** | 16% | 0% | 12% | 13 had an ordinary last task, and 5 were slower |
| | Merge | 15.4 | 19.0 | 22.1 | 42% | 24% | 5% | 0% | 27% | 12 had an ordinary last task, and 6 were slower |
| | The rest | | | 15.4 | | | | | | |
| Full | Scan | 330.8 | 331.7 | 336.1 | 35% | 43% | 20% | 2% | 0% | All were slower machines |
| | Join | 142.9 | 145.4 | 150.1 | 31% | **48%** | 19% | 0% | 3% | 27 were slower, 24 waited for input, and 9 had an ordinary last task |
| | Window | 60.7 | 72.8 | 84.4 | 26% | 36% | 11% | 0% | **27%** | 46 waited for input, 9 were slower, and 5 had more work |
| | Merge | 7.1 | 9.3 | 10.5 | 30% | 33% | 10% | 0% | 26% | 42 waited for input |
| | The rest | | | 22.6 | | | | | | |

What stands in the way of Lean's 1,080 s, from the largest. The first two alone are 887 s, and all the tasks' floors add 266. So **these machines cannot reach it unless fewer bytes move**, and the limit above was too kind to their network.

| Seconds of each worker | What | What could be done |
|---|---|---|
| 627 | Moving bytes | Over half is the input, which is fixed. The shuffles are [6 and 12 bits a row above their entropy](the-join-and-the-window.md). [Our own part has no hot spot](what-a-moved-byte-costs.md) |
| 260 | Other guests. It rises with the bytes moved | Nothing |
| 305 | Tasks, above their floor | zstd and parsing are at about twice theirs |
| 95 | Idle, mostly as the window's waves begin and after its loss | [Fourteen variants](what-the-third-run-waited-for.md) gained nothing |

On Full, the window's tail is the one large wait: about 45 s.

## After fewer bytes and copies: Half 352 s, or 1.4 to 1.8 times the limit

This is [the fifth run](the-fifth-run-at-40-tb.md), on 300 workers, since Full's machines were refused. The limit is 259 s as it was counted above. These cores took three quarters of the fourth run's time for the probe, and in proportion it is 193 s.

| Phase | Half done, s | 90% | Last | Computing | Moving bytes | Stolen | Task waits | Slot waits | Why the last tenth were last |
|---|---|---|---|---|---|---|---|---|---|
| Scan | 216.9 | 217.6 | 221.7 | 42% | 36% | 17% | 5% | 0% | All were slower machines |
| Join | 84.7 | 85.9 | 88.4 | 44% | 38% | 15% | 0% | 2% | 23 had an ordinary last task, and 7 were slower |
| Window | 27.2 | 28.7 | 30.4 | 53% | 29% | 9% | 0% | 9% | 13 waited for input, 10 were slower, 6 had an ordinary last task, and 1 a fault |
| Merge | 2.4 | 3.0 | 3.8 | 50% | 21% | 6% | 2% | 20% | 24 had an ordinary last task, and 6 were slower |
| The rest | | | 7.1 | | | | | | |

No phase spent over 1% on the disk. The tails come to 9 s in all, so the machines are busy. What stands in the way:

| Seconds of each worker | What | What could be done |
|---|---|---|
| 145 | Tasks: 436 ns a scan, where the floors come to 237 | The scan has 90 of these seconds, and zstd a third of that. The other profiles are flat |
| 124 | Moving bytes. 28 are in our own process, and the rest in the kernel and the tunnels | Two thirds of what a worker receives is the input, which is fixed. The shuffles are 6 bits a row above their entropy |
| 54 | Other guests | Nothing |
| 29 | Idle: the ends of stages, and waits for the stores in the scan's first 40 s | Up to 11 s are those waits, which were not traced |

**Full is not measured.** At the fourth run's probe and its cost of width, 7% off its 606 s is 565, and without its window's tail about 530. That is a projection, and far from 420.
