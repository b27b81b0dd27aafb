# Where the night's time goes, beside the limit

One table for each run of the whole 40 TB. [`phases.py`](../benchmarks/cluster/phases.py) makes it. The customer's 600 workers need 922 machines, and no more than 500 were to be had, so every run is of 178 workers.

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
