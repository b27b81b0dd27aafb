# The real jobs' plans at 40 TB

**Problem.** The test with stand-in workers had no join and no hot key, so it missed several cliffs that were found by reading.

**Method.** `crates/cli/examples/real_size` now runs any of `jobs/` on a real coordinator, over 400,000 hard links to one
generated file of scans and 1,000 to one of parcels. Its 600 stand-ins have 1,750 MiB a slot, finish each task at once, and make
up statistics with the workload's hot hub, hot parcel and tie. *Idle* is the time from one stage's last task until 600 workers
have one of the next, summed over the stages after the scan. Each row is one run over loopback on 32 shared cores, at a load
average of 50 to 90. So the times are rough, and the tasks, splits and memory are the firm figures.

| | Join: tasks, splits | Recut: tasks | Idle | Coordinator's peak |
|---|---|---|---|---|
| Nightly at 152859c | 30,343, 1 | 522 | 3.4 s | 1.7 GiB |
| Nightly now | 30,255, 1 | 0 | 2.1 s | 1.8 GiB |
| Late-scans at 152859c | 68,691, 27,969 | 91,260 | 28.0 s | 5.6 GiB |
| Late-scans now | 60,252, 1 | 0 to 16 | 2.1 s | 2.1 GiB |

With [prefetching to homes](../crates/scheduler/src/homes.rs), at e6aa818, the peaks were 1.4 and 2.0 GiB. The stand-ins move no bytes.

Before the scan come another 3 s of listing, logging and dividing the files. With the coordinator killed half-way through the
join, tasks finished again after 1.5 s for the nightly job, and 2.5 s for late-scans from a snapshot.

## Buckets

Late-scans shuffles about 19 TB, as it is in memory, and a task is planned to read an eighth of its memory. So it wants 80,000
tasks, and had 32,768 buckets. Nearly every bucket was then too large, and was treated as skew.

| Option | Why, or why not (by arithmetic: only the last was built) |
|---|---|
| Bucket numbers of 32 bits, and four buckets to a task | A block would hold 3 rows, and every shuffle's routing would move twice the bytes |
| Keep 32,768, and let tasks spill | A piece of a window's hot key cannot spill |
| Always two hops at this size | It moves 19 TB once more |
| **Up to 65,536 buckets, but past 32,768 only one for each task** | Tasks of 290 MB fit. Blocks halve only for a shuffle that needs it |

The next limit is a bucket of a third of a slot's memory, which late-scans would reach at some 80 TB. Buckets near that size are
recut, more of them as the size grows.

**The nightly job's recut was noise.** Nobody had looked for it. A huge shuffle has 32 samples for each task, so a bucket's true
size is 18% off, and its measured size 18% off that. With one bucket to a task nothing evens that out, and the tail was
over the limit of 1.5 times. More samples would cost memory, and time while every worker waits. So the limit now rises with the
noise, to 2.4 times here, as far as a task can hold that. At 2.2 times, one run in five still recut a bucket. With the usual 256 samples it is unchanged.

**Late-scans waited 21 s for its recut to be planned.** It had a branch for nearly every bucket. We removed the cause, and did not
profile it.

## Sending plans

The join's plan holds the next shuffle's cuts, and goes to each of 600 workers before it can start. Loopback hides that, but at 17
bytes a cut it is 670 MB, or some 7 s of a link of 100 MB/s. It also showed as memory, since each connection keeps a buffer as
large as its largest frame. Plans are now compressed. That alone would not do: each cut had a random share of a tie, even where
the "tie" was one sample. Without those, 65,535 cuts take 218 KB, and the peak fell from 3.3 to 2.1 GiB.

On Long, 0.9 s passed between the sampling stage and the join. So a large shuffle's cuts now come from 64 samples for each task, in
place of 256. What that saves was not measured.

## Samples of long keys

A task's samples may now hold 256 bytes of order key on average. Longer keys are first cut to what tells them from their
neighbours, and if that is not enough, fewer are kept. Sorting 1 GB by a text of 4 KB, in 58 tasks:

| Keys | Coordinator's peak, before | Now | Largest task over the mean, before | Now |
|---|---|---|---|---|
| Random | 344 MiB | 108 | 1.15 | 1.18 |
| Equal but for their last 32 bytes | 339 MiB | 120 | 1.18 | 1.21 |

It began at 75 MiB. The price is that a tie of long keys is divided only if some task has sampled it twice.

## The job log

One long job kept every slot since its start, with the records of all the queries beside it. Every 4,096 slots the coordinator
now rereads its log in the background, drops the records of archived jobs, and stores the rest in a few large parts.

- Saving the scheduler's and the ledger's state would be smaller, but is a second format, and a second way to resume that runs only
  after a crash.
- Appending the live records to the log itself would be simpler, but no task can start while that is written.

## Two smaller ones

- A query's tasks may together put 8 MiB of rows in their reports. It was 64 KiB for each, however many there were.
- A job was planned for its smallest worker. It is now planned for what two thirds of the slots have, and smaller workers hand
  back the tasks that outgrow them, as late joiners always did. In a job so large that memory limits its tasks, they may then do
  little of the work.
