# Tasks in child processes

**Problem.** Some 1,700 lines of code foresaw what an expression or a Parquet page would take, and they failed both ways. An honest
`unnest(generate_series(1, 200000))` was refused. Sorting by one long list took a worker of 512 MiB to 553. A cancelled
`levenshtein` kept its slot for minutes. [Each round of attacks](the-fuse.md) had ended in more forecasts. We had
[rejected](huge-queries.md) a process for each task as too dear, and had never considered one for each *slot*.

**Choice.** Each slot has a long-lived child process ([`slots.rs`](../crates/worker/src/slots.rs)), which is killed when its
task is aborted or fills the worker. The forecasts are deleted (f7a1274, c026caf).

- **Only shuffle input crosses the socket.** The child downloads files and writes its shuffle file itself, and keeps its
  connections, decoded plans and heap. A waiting task's download begins in the slot that should be free first. On a worker with several
  slots, later work may pass that task a few times, so that it need not leave its download behind.
- **The limit is on private resident memory, for all of a worker's processes together.** A child's allocator ends it before it
  grants too much. The worker also adds up the sizes, more often the nearer they are to the limit, and kills the largest
  child that is over its share. Fixed shares would need no watching, but would kill tasks that overshoot harmlessly today.
- **The scheduler decides how an overrun is retried**: 32 rows at a time and spilling at a quarter of the size, then one row and a
  sixteenth. Smaller parts can change a task's bytes, and whether a kill happens depends on timing. So the step is logged
  with the result, and a rerun is given the same one. A worker that retried by itself could not have kept that promise.
- **A cancel always kills.** A new process costs about 6 ms and a cold heap. In return, operators check no token, and the scheduler
  no longer counts slots that aborted tasks still hold.

Batches that are bounded in bytes stay, as do windows, joins and `unnest` that copy a repeated value a batch at a time. They
let honest wide rows succeed without a kill. Of the 19 queries in `benchmarks/run overruns`, three now cost one kill, and all succeed.

## What it costs

The Local run on a quiet 32-core EPYC, in turns, as medians of five runs (ten without children). The variants are switches in b227d99.
The first row is 647b43d with the operators and the shuffle of 505d661.

| | Wall s | User s | Kernel s (range) | Kernel's rise, of all CPU |
|---|---|---|---|---|
| No children | 5.12 | 66.5 | 7.5 (7.0 to 7.9) | |
| Socket, chunks of 512 KiB, as in f7a1274 | 5.50 | 67.1 | 11.6 (11.2 to 12.7) | 5.6% |
| And huge pages from 8 MiB in the worker's own process | 5.39 | 67.4 | 10.3 (9.8 to 11.1) | 3.8% |
| And from 16 MiB in the child | 5.38 | 67.8 | 10.3 (9.6 to 10.6) | 3.8% |
| **And chunks of 2 MiB** | 5.13 | 65.8 | 9.1 (8.9 to 9.7) | **2.1%** |
| Shared buffers of 1 MiB in place of the socket | 5.18 | 67.0 | 8.3 (7.7 to 8.8) | 1.1% |

User time drifted between 62 and 73 s with the host, in every variant, so only the kernel's time tells them apart. The limit was 3%.
We kept the socket (9e571db). Shared buffers would save one more percent here, for about 100 lines with raw pointers between two processes ([built since](fewer-copies-of-a-shuffle.md)). We also left
the child's huge pages at 64 MiB, since the earlier start gained nothing. That exact combination was not timed again.

**Wrong guess:** that the two copies through the socket would be the cost. They were the smaller part. Prefetched input used to
fill memory that a scan had just freed, and now faults in fresh pages in another process, which had not yet grown enough to
get huge ones. And each chunk wakes four threads.

| | Before | With children |
|---|---|---|
| A small query on a running cluster, median of five means of 100 (647b43d, f7a1274) | 21.5 ms | 21.1 ms |
| `reweave sql -c` with its own cluster of 1 worker, and of 16 | 43 and 62 ms | 52 and 69 ms |
| Crowd, 600 workers on a machine that others were using (63ed452, 4f94c76) | 98 s, 19 GB | 90 and 113 s, 27 GB |
| From a cancel of that `levenshtein` to the next query's answer | minutes | 0.11 to 0.14 s |
| Peak under 23 hostile queries at once, with 512 MiB and 1, 4 and 8 slots | | 475, 493 and 506 MiB |

The peaks were sampled every millisecond or two. We have not yet run a worker under a cgroup of its own size, nor Crowd with 1,000.

## What failed

- **Giving the last attempt a whole worker.** It waited for a neighbour's long task to end, and kept the other slots idle meanwhile. So a
  hostile query cost more than itself. The last attempt now takes one slot like any other.
- **A kill cured a hung disk.** A fault test found it. Aborting a task that hung in a write ended the worker's stall, so the scheduler took the
  worker back, and its next task hung too. A stalled task's slot is now freed only after a write to the disk has returned. The test did not change.
- **`time reweave run` would have lost the children's CPU**, which would have looked like a great gain. Killed workers wait for nobody. The local
  cluster now adopts and waits for their children, and its times agree with `/proc/stat`.

## What is lost

- An error no longer says which function or page was too large, only which task and which file.
- A query that asks for megabytes in each of a million rows used to be refused as a mistake. It now runs until it is cancelled.
- A Delta checkpoint is no longer decoded by our own reader first. Planning is contained, but the coordinator itself replays the log of a table that it commits to.
- A forged footer can take a planner process to 16 times `--planning-memory` before it is killed.
