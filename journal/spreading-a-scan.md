# Keeping every store busy, with few requests

**Problem.** On the Long run, 3 to 6 of 40 stores were sending at any moment, because tasks start in the order of the
files. Scrambling the tasks took the job from 432 s to 131 s. Two limits of Amazon's S3 were untried: ranges of 2 MiB
would need 16,000 requests a second at the real size, where a prefix allows 5,500, and a listing is one request after
another.

## The order

`benchmarks/run stores` runs `plain.sql` over 20 GB on 16 workers, from 16 stores of 10 MB/s that hold equal shares.
The figure is the whole job's time over the 21.4 s that the stores need to send the files. The machine had a load of
about 30 on its 32 cores. Commit 084d7a0 has all the candidates.

| Order | Workers of 4 GiB | Of 512 MiB |
|---|---|---|
| The files' own (f2a942f, one run) | 2.38 | 2.33 |
| Tasks sorted by a hash | 1.27, 1.24, 1.31 | 1.40, 1.40, 1.40 |
| **Tasks by the golden ratio** | **1.21, 1.20, 1.25** | 1.41, 1.35, 1.29 |
| Files by the golden ratio, then packed into tasks | 1.18, 1.20, 1.22 | 1.33, 1.34, 1.34 |

Task `i` goes to the place of the fraction of `i` times the golden ratio. Files are listed by bucket and then by key, so
any stretch of the new order has each bucket's share, and each prefix's at any depth, without the planner knowing where
S3 has cut its partitions. A hash gives that only on average.

**A wrong choice.** Spreading files and spreading tasks differ by no more than the noise, and files were chosen first
(bd036d5), because tasks that each have a mix are spread in whatever order they start. On 150 real machines the scan then
wrote 37.9 GB of shuffle in place of 33.6: the values of files from far apart pack worse. So tasks are spread, and a task's
files are neighbours (73d55f2).

That brings back a danger. The scheduler starts large tasks first, so a store whose files fill tasks better would have
them start together. The planner therefore gives one size to all of a scan's tasks that are more than half full. Larger
ones, of one file each, still go first, and small ones last. Tables in folders keep their order, and so does the planner's
sample, which must be evenly spaced in the original order.

**The final order has not been measured on a quiet machine, and may miss the aim of 1.25.** At a load of 90 to 110 it gave
1.35, 1.46 and 1.34, and 1.58, 1.52 and 1.43 at 512 MiB. Run at a higher priority than that load, it gave 1.30, 1.25 and 1.33.
Load explains much: the order of files, which gave 1.20 above, gave 1.52 and 1.38 at a load of over 100, beside 1.56 and 1.42
for this one. In the runs at a higher priority the scan took 24.1 to 24.7 s, the parcels ended up to 1 s after it, and the join
took 1 to 2 s.

**What is left.** At 512 MiB a task is only 12 MiB ahead, so it has one or two files open, and by chance some store is
asked for nothing.

**A trap.** Dealt by file number, as `generate --shard` does, the fullest of 16 stores holds 1.53 times the mean. Every
order but the original then came within 1.04 to 1.16 of that store's time, which hides the differences.

## The requests

Larger ranges alone would not do: a worker of 512 MiB has 12 MiB for each task's downloads. So the size of a request is
now apart from the window. A request is for up to 16 MiB, and its answer is taken from the connection 1 MiB at a time, as
the window makes room; TCP holds the server back meanwhile. An answer that is left unread past its timeout is asked for
again from where it stopped.

The run above went from 1,919 requests to 627, at either memory. At the real size, 6.2 TB in at most 400,000 files need
fewer than 6.2 TB / 16 MiB + 400,000 = 770,000 requests, and about 520,000 with the generator's sizes. That is a
calculation: 2,800 a second if the scan takes the 185 s that Long suggests, and 5,000 only if it took 104 s.

**A wrong guess.** The library's connector for another runtime was assumed to pass on backpressure. It buffers the whole
answer, so now only the request is sent from the I/O runtime, and the reader polls the body.

**Tried and dropped: a window that grows** from 16 MiB by what is read (9786196). Downloads share a link evenly, so a worker
that asks for two whole windows at once idles for most of a second before its first bytes are in. One worker on a link of
130 MB/s scanned 370 MB in 4.3, 4.8 and 4.3 s with the growing window, and in 4.8, 4.8 and 4.6 s without. But on the 16 slow
stores it gave 1.36, 1.36 and 1.51 (at a load of 80), since fewer files were open. The idling comes once a stage.

**Not chosen:** one request for each file. A connection to S3 gives less than a core can parse of uncompressed text, so a
large file needs several.

## The listing

`benchmarks/run listing`: 400,000 files in one folder, from a store that answers after 100 ms, until the plan is shown.

| | Seconds | Requests |
|---|---|---|
| Page after page (f2a942f) | 43.9 | 400 |
| In key ranges | 5.1, 5.3, 4.9 | 664, 687, 674 |

After each page, a listing hands the far part of its range to a new one (`crates/storage/src/list.rs`). It cuts just
after a prefix of the keys that it has seen, so it assumes nothing of their alphabet. Listing by folder would not help a
flat table, which the nightly job's is. None of this has been run against Amazon's own S3.
