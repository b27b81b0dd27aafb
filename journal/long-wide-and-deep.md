# Long, Wide and Deep

These were the runs on real machines before [the first at 40 TB](the-first-run-at-40-tb.md), and the projection that it proved wrong. They are of the nightly job, with
`broadcast_limit=0` and the shipped timeouts. Long had a shuffle that prefetched. Wide, Deep and the projection did not. In those, every
answer equals DuckDB's on the same data, by row count and SHA-256 of the sorted rows. [Another entry](at-scale.md) tells what still earlier builds taught.

| Target | Measured | |
|---|---|---|
| Deep with one loss: at most 5.4 µs of a worker per scan | 1.11 µs (333 s × 5 workers / 1.5 billion) | Met |
| Deep within 4 GiB | 1,760 MiB of memory, and 7.8 GiB of disk (11.5 with `partitions=10000`) | Met |
| Deep with `partitions=10000`: at most 1.25 × the cost | Wall 1.32, 1.25, 1.41 and 1.22 ×; CPU 1.26, 1.04, 1.41 and 1.14 × | **Missed** |
| Wide, the worst of five seeds: at most 1.25 × calm + 30 s | 45.8 s; the limit is 64.4 s | Met |
| Wide, the worst of five seeds: at most 1.15 × the CPU | 1.06 × the mean of two calm runs, but 1.20 × the cheaper | Unclear |
| Calm at 600: at most 2 × that at 30, plus 10 s | 27.3 and 27.8 s; the limit is 25.4 s | **Missed** |
| Stalls and a killed coordinator at 600 | The right answer in 58.9 s, and no task ran twice | Met |

## Machines and method

- Each worker had a virtual machine of its own: one core, 3.9 GiB, 24 GB of free disk, `--slots 1 --memory 3500MiB`.
  The cores were shared cloud cores (AMD EPYC, where we looked), whose speed differs by up to a factor of 2.
- Input came from `test-s3` on other machines: one of two cores for every ten workers in Wide, ten of four cores in
  Deep. The coordinator, its log (in S3) and the output were on one more machine, of 4 cores.
- The network was a mesh of tunnels in user space, with a round trip of 1 ms or more. It runs on the worker's only core,
  so a packet costs much more than on a real network. *Worker CPU* is the operating system's count for the worker
  processes, victims included. *Machine CPU* is all that their machines did, tunnels included. Both are sampled once a
  second, so they include up to 2 s around each run or stage.
- A victim drops all that its ports send, and is then killed. Its replacement starts 10 s later on the same machine,
  under a new name and port, with an empty folder.
- DuckDB 1.5.5 made the reference a few hubs at a time. For a hub of over 80 million rows it ranks by counting, in
  place of its window. On 20 million scans, both ways gave the same answer.
- *Without cause* counts the reruns that [the lineage checker](../tests/faults/lineage.py) does not allow.

## Long

3.2 TB (16 billion scans) on 150 workers, from 40 stores of two cores. Every nightly run that ended gave the same 117,337 rows
by SHA-256. In each, the totals equal the generator's, each hub's ranks fit its count, and three whole hubs equal DuckDB's.
The *yardstick* is f2a942f with its scan tasks in a scrambled order. It took 131 s on another day's machines, so compare only
within this table. The machines were really being reclaimed meanwhile, and they grew faster during the first runs.

| Target | Measured | |
|---|---|---|
| Calm: at most 0.75 × the yardstick | 0.78, 0.72 and 0.73 ×, but no pair was clean (see below) | **Unclear** |
| Calm: at most 10% idle | 9, 10 and 9% | Met |
| Sent: at most 1.2 × the bytes written | 1.16, 1.15 and 1.15 × | Met |
| Calm: under 0.2% of the tasks redone | 0.06%, none and none | Met |
| A silent loss: at most 2 s on average | 1.3 s, over 18 losses where 20 are asked for | Met, so far |
| A silent loss: at most 6 s at worst | 7.6 s, twice | **Missed** |
| A freeze of 20 s early in the scan reruns nothing | No rerun of its work | Met |
| The time left: within 25% from a fifth of the way in | 16 to 25% at ff7a8c8; 32 and 30% at 7ab96a2, both at the first fifth | **Missed** |
| Late-scans: at most 2 × the nightly job | 2.2 ×, with 70 s of writing to one store, and three workers lost | **Missed** |
| The simulator predicts Long within 15% | +2% on the run that it was calibrated on; +8 to +22% on four with losses | **Missed** |

All runs, in order, on one set of machines:

| Build | Run | Workers | Wall s | Machine CPU s | Idle | Sent / written | Reruns |
|---|---|---|---|---|---|---|---|
| Yardstick | Calm | 150 | 231.8 | 25,779 | 12% | 1.48 | 0 |
| ff7a8c8 | Calm, but one machine was really sick | 150 | 181.6 | 20,679 | 9% | 1.16 | 8 |
| ff7a8c8 | 5 lost, seed 1 | 150 | 178.0 | 19,347 | 14% | 1.12 | 123 |
| ff7a8c8 | 3 lost, seed 2. The job ended before the other two | 150 | 164.5 | 18,489 | 11% | 1.16 | 116 |
| ff7a8c8 | 5 lost, seed 3 | 150 | 160.6 | 18,446 | 9% | 1.16 | 112 |
| ff7a8c8 | 5 lost, seed 4 | 150 | 159.6 | 18,248 | 9% | 1.16 | 41 |
| ff7a8c8 | One frozen for 20 s, and two really lost | 150 | 160.2 | 18,115 | 9% | 1.15 | 30, all of the two |
| 7ab96a2 | **Calm** | 148 | **149.9** | 16,765 | 10% | 1.15 | 0 |
| Yardstick | Calm, but two were really lost | 148 | 208.2 | 22,006 | 14% | 1.48 | 144 |
| 7ab96a2 | **Calm** | 146 | **152.8** | 17,054 | 9% | 1.15 | 0 |
| 7ab96a2 | Late-scans, and three really lost | 146 | 332.4 | 31,582 | 21% | 1.11 | 134 |
| Both | One more run of each failed to list its input, since a store had been lost | | | | | | |

**Against the yardstick.** In the first pair our run had a sick machine. In the other two the yardstick's had the losses, which
cost it some 10 s; without them the ratios would be about 0.76. The machines' CPU was 0.80, 0.76 and 0.77 times the yardstick's.

| Stage | Yardstick's second run: wall s | Computing | Sent GB | 7ab96a2's first: wall s | Computing | Sent GB |
|---|---|---|---|---|---|---|
| Scan | 85.6 | 6,774 | 1 | 88.7 | 5,749 | 155 |
| Join | 43.5 | 3,276 | 183 | 34.5 | 1,845 | 188 |
| Summarize pieces | 21.8 | 350 | 161 | 4.6 | 216 | 12 |
| Window and aggregate | 49.2 | 2,558 | 178 | 15.1 | 1,177 | 27 |
| Merge | 4.0 | 161 | 14 | 5.7 | 98 | 5 |

[The journal](a-real-workers-profile.md) says where the CPU and the idle time go. The merge waits for its sources: a few
workers ran most of the pieces whose aggregate shrinks nothing, and each must serve up to 830 MB. Peaks of the nightly job were 2,141 MB
of memory and 8.8 GB of disk on a worker, and 701 MB on the coordinator with its planner. Late-scans filled 19 GB of a disk.

**The cost of each loss**, in seconds, against the last calm run. Against the two other calm runs the means are 0.7 and 1.0 s, and
the worst 8.0 and 8.4. The negative figure is noise between runs. The lineage called for every rerun.

| The loss fell in | Costs |
|---|---|
| The scan | -2.3, 0.0, 0.0, 0.0, 0.1, 0.1, 0.2, 0.4, 0.4, 0.8, 1.5, and 3.4 at its very end |
| The join | 0.2, 0.6, 0.6 |
| The summaries | 1.7 |
| The window | 7.6 |
| The merge | 7.6 |

A late loss is a chain. In the merge it took 1.6 s to notice, 5.0 s for the slowest of 26 scans (their median was 2.3), 1.5 s for the
joins and 2.9 s for one piece of the window.

**The simulator** takes the machines' speed from the first calm run. The tasks of the runs that it missed by 16 to 22% used 12 to 13%
less CPU than that run's, so most of its error is the machines' drift.

**Late-scans** wrote its 8 GB to one store, which took in 115 MB/s on average. The workers sent 40 GB in that stage, which we have not
explained. Up to that stage the job took 1.7 times as long as the whole nightly job.

## Wide: 0.5 GB a worker

![Wall time at 30, 150 and 600 workers](at-scale.svg)

All at `704d61f`, in this order for each size. The losses fall in the first 12 s at 150 workers, and 28 s at 600.

| Run | Wall s | Worker CPU s | Machine CPU s | Peak RSS MiB | Peak disk MiB | Suspected | Reruns | Without cause |
|---|---|---|---|---|---|---|---|---|
| 30 workers, calm 1 | 9.5 | 86 | 139 | 280 | 72 | 0 | 0 | 0 |
| 30 workers, calm 2 | 7.7 | 68 | 115 | 315 | 74 | 0 | 0 | 0 |
| 30 workers, calm 3 | 6.4 | 69 | 111 | 332 | 72 | 0 | 0 | 0 |
| 150 workers, calm 1 | 11.4 | 451 | 813 | 348 | 96 | 0 | 0 | 0 |
| 150 workers, calm 2 | 10.2 | 375 | 709 | 401 | 99 | 0 | 0 | 0 |
| 150 workers, calm 3 | 10.9 | 367 | 699 | 412 | 86 | 0 | 0 | 0 |
| 150 workers, 8 lost | 18.3 | 389 | 803 | 422 | 79 | 8 silent | 42 lost | 0 |
| 600 workers, calm 1 | 27.3 | 2,166 | 5,555 | 459 | 106 | 0 | 0 | 0 |
| 600 workers, calm 2 | 27.8 | 1,721 | 5,256 | 469 | 116 | 0 | 6 speculative | 0 |
| 600 workers, 30 lost, seed 1 | 45.8 | 2,060 | 7,116 | 425 | 93 | 30 silent, 6 stalled | 93 lost, 19 speculative, 4 interrupted | 0 |
| 600 workers, 30 lost, seed 2 | 40.2 | 1,928 | 6,281 | 449 | 94 | 30 silent, 7 stalled | 96 lost, 8 interrupted, 3 speculative | 0 |
| 600 workers, 30 lost, seed 3 | 40.6 | 1,902 | 6,288 | 450 | 98 | 30 silent, 6 stalled | 97 lost, 8 interrupted | 0 |
| 600 workers, 30 lost, seed 4 | 42.8 | 1,912 | 6,364 | 439 | 93 | 30 silent, 4 stalled | 106 lost, 4 interrupted | 0 |
| 600 workers, 30 lost, seed 5 | 41.0 | 1,923 | 6,302 | 461 | 83 | 30 silent, 6 stalled | 121 lost, 4 interrupted | 0 |
| 600 workers, 30 stalls of 20 s, coordinator killed at 16 s | 58.9 | 1,990 | 7,817 | 463 | 111 | 24 stalled, 21 disconnected | 0 | 0 |

- The first job on fresh workers costs about a quarter more CPU at every size. Replacements are fresh too.
- The coordinator's peak memory was 598 MiB.
- Losses cost 13 to 18 s. A task needs every worker's output, and at one loss a second there is nearly always one that
  is yet to be noticed (3 s) or redone. [The journal](waiting-out-a-storm-of-losses.md) has what was tried.

### The miss in calm time

Seconds for each stage of one calm run:

| Stage | 30 workers | 150 | 600 |
|---|---|---|---|
| Scan | 4.8 | 5.3 | 13.6 |
| Sample the join | 0.1 | 0.3 | 0.7 |
| Join | 1.1 | 1.5 | 3.6 |
| Summarize pieces | 0.4 | 0.8 | 3.0 |
| Window and aggregate | 1.0 | 2.2 | 4.5 |
| The rest | 0.3 | 0.7 | 2.2 |

Of the 20 s between 30 and 600 workers, 9 are in the scan, which computes for the same 1.2 s a worker at every size and
otherwise waits for the stores. Stores of two cores in place of one made it faster at 30 and 150 workers, which lowered
the limit, but not at 600. We did not find out why. Tasks have since been made to
[download ahead](downloading-ahead.md), but this has not been run again. Most of the rest is in fetches: each task asks 600 sources for some
16 KB each, and the machines spend three times the workers' own CPU, tunnels included.

## Deep: 300 GB on 5 workers

All at `0bad4ec`. The input was 52 GB of files. Three groups of five machines ran side by side from the same stores,
whose page cache was dropped every 5 s. Each group's runs are in order.

| Group | Run | Wall s | Worker CPU s | Machine CPU s | Peak RSS MiB | Peak disk MiB | Reruns |
|---|---|---|---|---|---|---|---|
| a | Calm | 278 | 829 | 1,117 | 1,350 | 6,981 | 0 |
| a | `partitions=10000` | 366 | 1,046 | 1,513 | 1,572 | 11,816 | 0 |
| a | Calm | 277 | 892 | 1,191 | 1,740 | 6,993 | 0 |
| b | `partitions=10000` | 383 | 1,055 | 1,524 | 1,633 | 11,012 | 0 |
| b | Calm | 307 | 1,013 | 1,325 | 1,753 | 6,856 | 0 |
| b | `partitions=10000` | 434 | 1,427 | 1,881 | 1,534 | 11,074 | 0 |
| c | Calm | 308 | 923 | 1,264 | 1,322 | 7,132 | 0 |
| c | `partitions=10000` | 376 | 1,048 | 1,545 | 1,655 | 11,747 | 0 |
| c | **One lost after about 4 minutes** | **333** | 1,032 | 1,400 | 1,760 | 7,992 | 266 lost, 1 interrupted |

The lineage called for every rerun. Workers keep freed memory up to half of their limit, which is where the peaks lie;
the builds before stayed under 1,300 MiB. [Downloading ahead](../crates/tables/src/fetch.rs) did not shorten this scan
by more than the noise: it took 146 and 165 s in the runs below, against 165 and 178 s before, on other machines.

### The miss at `partitions=10000`

Group a, by stage. *Computing* is the tasks' own CPU; the rest of the worker's is fetching and serving.

| Stage | Usual: wall s | Worker CPU s | Computing | 10,000: wall s | Worker CPU s | Computing |
|---|---|---|---|---|---|---|
| Scan | 165 | 490 | 461 | 146 | 480 | 454 |
| Join | 46 | 154 | 136 | 71 | 196 | 130 |
| Relay | | | | 45 | 123 | 91 |
| Summarize pieces | 17 | 30 | 13 | 32 | 47 | 12 |
| Window and aggregate | 44 | 144 | 121 | 62 | 172 | 130 |

This was 2.3 times the CPU before [shuffles went in two hops](shuffles-in-two-hops.md). Over half of the CPU
that remains is the second hop itself, which moves every row once more. The rest is spread over 31,000 tasks, at about
3 ms each.

## Projection to 40 TB

**This is a projection, not a measurement.** It is from runs of 300 GB, before prefetching. With Long's cores and today's
shuffle, [the simulator](simulator.md) projects 590 s without losses.

Deep gives each worker 60 GB, and the real job 67 GB. Each of its two large shuffles is 200 billion rows of 32 bytes,
6.4 TB unpacked and 2 TB on disk. With workers of 3,500 MiB the planner would choose about 28,000 tasks of 219 MiB after
each. Writers flush every 109 MiB, so each shuffle is 56,000 runs, and a share is 4 KB: large enough for one hop.

| Part | Arithmetic | Seconds |
|---|---|---|
| Rows | 200 billion × 1.11 µs (Deep, with its loss of a fifth of the cluster) / 600 | 370 |
| Shares | 3 stages × 56,000 × 28,000 × 13 µs / 600 | 102 |
| Fetches | 3 stages × 28,000 tasks × 600 sources × 1.9 ms / 600 | 160 |
| Losses | 6 in 12 minutes × 15 s, if each held up the whole job | 90 |
| **Total** | | **722, or 12 minutes** |

- 13 µs a share was measured at `722aa1d`, when Deep moved 200 million of them.
- 1.9 ms a fetch is what those three stages took at 600 workers beyond their time at 30: 8.6 s × 600 / (4,602 × 600).
- 15 s a loss is an allowance, not a measurement: 3 s to notice it, then one scan task and one join task.
- The store must deliver 7 TB in the four minutes of the scan: 30 GB/s in all, and 50 MB/s to each worker. Wide's
  stores gave under 4 GB/s over the whole stage, at which the scan alone would take 30 minutes.
