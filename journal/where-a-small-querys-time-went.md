# Where a small query's time went

**Problem.** A small query on a running cluster may take 100 ms longer than DataFusion in the client's own process.
`benchmarks/run latency` showed 47 to 108 ms, and 177 to 240 for its window query.

**The profile.** Milliseconds before (1bc1e21) and after (72ebb70), from the times in each job's status and the
coordinator's metrics. Medians of 15 runs in turns, on 16 workers, at a load average of about 50 on 32 cores.

| | Constant | Filter | Group and sort | Join | Window |
|---|---|---|---|---|---|
| The client starts and submits | 15, 13 | 19, 15 | 17, 15 | 26, 14 | 28, 24 |
| Files are pinned, and the query optimized | 2, 2 | 6, 6 | 6, 5 | 6, 6 | 6, 6 |
| The start is logged, and a stage planned | 3, 3 | 3, 3 | 3, 4 | 4, 3 | 3, 3 |
| Stages | 9, 6 | 21, 18 | 21, 18 | 39, 37 | 114, 54 |
| From the last report to the job's end | 3, 0 | 5, 0 | 5, 0 | 6, 0 | 5, 0 |
| The end is logged; rows, events, exit | 12, 8 | 9, 8 | 11, 9 | 17, 9 | 15, 9 |
| **In all** | **47, 33** | **69, 53** | **70, 52** | **103, 72** | **192, 97** |
| DataFusion | 3 | 12 | 16 | 28 | 45 |
| Writes of the log, of two syncs each | 8, 4 | 13, 6 | 13, 6 | 16, 8 | 21, 9 |
| The tasks' CPU | 3, 2 | 11, 7 | 13, 11 | 23, 21 | 116, 55 |

Nothing polls, and every socket already had Nagle's algorithm off.

## Zeroing huge pages

Two thirds of the slots' CPU, and half of the client's, was the kernel zeroing pages. mimalloc asks for huge pages, and a
small task touches a little of many. Workers take turns and return memory after 30 s, so an occasional query always
meets a cold one. On fresh workers, the window query's tasks took 287 ms of CPU with huge pages and 90 without. On workers that had just run 48 other
queries it was 62 and 84.

Never using them would be simplest, but the nightly job on 20M scans then took a median of 29.6 s of CPU against 28.1
(five runs each, which overlap). So a process starts without them, and allows them once it has 128 MiB. In seven pairs of
runs side by side, that job's median was 23.3 s afterwards and 22.7 before, and it was the cheaper in five of the pairs.

## Writes that nobody waited for

The log was written whenever there was a record. So the news that a task had begun took a write, behind which its report
then queued. Now a submission, a task's start, a report that ends no stage and an archiving *linger* for up to 20 ms, and
go with the next record or order that somebody waits for. Nothing leaves before it is durable, as before.

The end of a query took three writes in a row: the last report, the result and the outcome, with the driver waking
between them. The driver now says beforehand which stage is the last, and they are one write. That also removed
the driver's loop for a last stage that has to finish again.

What a query waits for is now one write to start and two for each stage. One for each stage would do if the planner read
reports before they are durable, which [we have declined](job-log-and-takeover.md). With the log in S3, whose writes take
tens of milliseconds, the limit cannot be met.

## A pilot for 150,000 rows

The window's rows made two tasks, so it ran a [pilot](pilot-recut-or-sorted-runs.md): a stage of 26 to 29 ms. A recut
costs a stage only if there is skew, and moves little if the rows are few. Up to 16 MiB, rows are now routed by hash at once.

## Left as it is

Most of the client's start is the loader relocating 297,000 pointers, with about 1,500 page faults. A program linked at a
fixed address would be spared that, but the same file serves the network, and would lose the randomized address. The
shell and Flight SQL clients start only once.
