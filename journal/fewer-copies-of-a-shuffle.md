# Fewer copies of a shuffle

**The problem.** [The roofline](the-nightly-jobs-roofline.md) charged 155 ns of a scan's 700 to transfer and staging, and expected 100 of
them from reading shuffle files in place. A byte was copied five times between its producer's page cache and its reader's decoder: into the holder,
into and out of a TCP socket, and into and out of the slot's socket, after a pass that zeroed its first buffer.

**The result is a small part of that:** about 2% of the nightly job's CPU on one machine, 4% of TPC-DS's, and half of a worker's own CPU in a broadcast join.

## How it was measured

On a 32-core EPYC under a load of 60 to 180, without hardware counters. A run's CPU moved by 10% with the load, which is more than any gain here. So `perf`
sampled the clock, and each figure is **the samples outside tasks' user code, for each 100 inside it**. That ratio repeats to about 0.4. For the nightly job one point is about 5.5 ns a scan.
The builds took turns, and every answer was the same as before. Wall times were useless.

**The first wrong guess was the size of the prize.** At 8772e0b9 the workers' own processes took 7.2 points, and the slots' ends of the sockets 0.9: 45 ns, where we
expected 155. Writing the files adds 6. The first touch of a page cost 0.3 ns a byte, and not [2](rows-to-memory-and-back.md), probably because a busy machine never hands pages back to its
host. The roofline's profile was of another day's overloaded machine, and we did not find what else it counted.

## What each change gains

Each row includes those above it. Three runs each.

| | Nightly job, 100 million scans, 16 workers | TPC-DS, scale 1, 8 workers | Its system time, s |
|---|---|---|---|
| 8772e0b9 | 14.5, 14.4, 15.2 | 56.0, 59.1, 56.9 | 8.3, 9.4, 7.9 |
| Shared buffers, and small reads sent with the task | 13.3, 13.3, 13.1 | 51.2, 54.6, 51.1 | 7.3, 8.4, 7.1 |
| Neighbours, and one fetch of a broadcast | 12.5, 13.0, 12.7 | 51.0, 54.3, 50.3 | 7.3, 8.4, 6.6 |

The two changes of a row were not built apart. But the nightly job has no broadcasts and few small reads, so its column is that of the first of each pair.

**Shared buffers: 1.2 points.** The worker copies a chunk of input into one of [four buffers](../crates/child/src/buffers.rs) that the slot's process also maps, and the task decodes it
there. We had [turned these down](tasks-in-child-processes.md) at 1%. They now sit inside the channel, so no caller sees a pointer, and they help wherever the input came from: with 1,400 MiB a
worker, so that all input is spilled, one pair of runs gave 14.6 and 13.4. The copy that is left costs 0.15 ns a byte, twice what we had guessed, since its source is cold and its target in another core's cache.

**Small reads go with the task.** A read used to take at least two requests, the last only to learn of its end, and each woke four threads. Now reads that are in memory and fit one chunk
travel with the order to run, an answer says that it is the last, and memory is answered on the I/O thread. That is probably most of TPC-DS's 5 points: 0.3 ms for each of its 5,100 tasks.

**Neighbours: 0.5 points.** The workers of a local cluster [read each other's files](../crates/worker/src/neighbours.rs). The reader still asks the holder, which answers with offsets, and still
verifies and stages all that it reads before its task starts. So no promise changes, and workers that are started by hand, as in the fault tests, use the network as before.
We expected 1.7 points. The first version opened and read each file on another thread, and verifying then took twice as long. Files are now opened and read on the I/O thread if the kernel has them cached.

**A broadcast is fetched once** for the attempts that overlap on a worker, which in a busy stage is all of them. The scheduler already knew which inputs several tasks read, and the launch now says so. Three
joins of 80 million rows to 300,000, on two workers of eight slots:

| The workers' own processes | CPU, ms | Peak of each, MiB |
|---|---|---|
| Each task fetches | 680, 650, 560 | 131 to 171 |
| Once | 410, 350, 250 | 68 to 73 |

The tasks took 18 s, so it is 1.5% of the job here. A shared copy could go stale, and overlapping attempts could hand it on for ever. Watching the locations would not do, since
a rerun on the same holder need not change them. So the scheduler releases a worker's broadcasts when it rejects a result for its input, as it does a home's. Each task still builds its own hash table.

**No zeroing before a read** of outputs, spills and local input. That removed 0.7 points of `memset` from one profile, but the kernel's copies, which now meet cold memory, rose by most of it. The net gain is within the noise.

**At 512 MiB**, on 8 workers side by side, the nightly job's system time fell from 11.0, 11.7 and 12.8 s to 7.9, 9.5 and 9.9, with no task killed. The highest worker's sampled peak rose from 363, 358 and 380 MiB to 414, 382 and 389. The buffers
explain at most 10 of that, and count against the worker's ceiling. We did not find the rest.

## What was not built, or was undone

| Idea | Why not |
|---|---|
| Not staging a neighbour's bytes at all | Estimated from the profile. If they are verified before the task starts, they are read twice, the second time in pieces of 6 KB, and nothing is gained. If not, it gains about 1 point, but a task could find its input damaged after the scheduler has stopped keeping it. It may be worth 4 where fresh pages are dear |
| Mapping a neighbour's file | One truncated file would end all its readers with `SIGBUS` |
| Freeing prefetched memory bucket by bucket | A chunk has all of a home's buckets, so it lives until the last is read, and the second shuffle cannot reuse the first's memory. Copying on arrival would cost about what it saves: 0.4 points |
| Reading an input file's first chunk from the cache, on the I/O thread | It gained too little to see, and three fault tests could no longer make a mount hang |
| Sparing a slot's process when a task that has just started is taken back | It happened 4 times in TPC-DS's 5,100 tasks, at about 6 ms each |
| Reusing output files | Creating them is 2% of TPC-DS here, nearly all in `recently_deleted`. Only ext4 without a journal does that |

What is left of the worker's 6 points is one read of the page cache, its pages' first touch, the checksum, the copy to the slot, and deleting the files. No item is over 1.
