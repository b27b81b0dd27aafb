# After the scan: the real night's profile, and one run for each task

**Problem.** The nightly job is to cost 0.75 of 31a55ce's CPU on one machine, and 0.8 of its time on real ones. This page is about all that follows the scan.
**It adds nothing to either figure.** Its gains need tens of thousands of buckets, which neither Local nor Narrow has. None of it has run on real machines.

## What a real worker showed

This is `perf` on one of 300 one-core EPYC workers at the real depth, in ns a scan. Tasks computed for 579 ns, and the machines for 1,024.

| | ns | [Floor](the-nightly-jobs-roofline.md) |
|---|---|---|
| Routing by cuts | 35 | 45, with the next three rows and the decoding |
| Scattering rows to their pages, in both shuffles | 22 | |
| Finding each row's place in its page | 12 | |
| Reading the pages back into columns, before they are packed | 16 | |
| The join: its table, its lists of rows, and its columns | 14, 7 and 8 | 14 |
| The first touch of pages, in tasks and in the worker | 15 and 9 | |
| The worker's copies | 12 | |

Routing was the dearest function after zstd. On Local it takes 10 ns, so no profile of ours had shown it. The rest is mostly single loads that miss the cache.

## What was kept

`crates/shuffle/examples/real_rows.rs` gives the writer one real task's made-up rows, for 32,768 buckets. Times are of a Xeon, with huge pages. Those for "writing" are the best of five,
with the builds side by side at a load of 20. The others are from one pair of profiles at a load of about 200, where everything costs more.

| Change, by itself | At 32,768 buckets, for each row | On Local's shape |
|---|---|---|
| [An index of the cuts](../crates/shuffle/src/cut_index.rs) | Writing the second shuffle: 70 to 60 ns. Under the high load, routing alone: 45 to 31 | **2 to 3 ns worse**, of about 950 |
| Runs of 288 MiB, and not 109 | 9.31 to 8.96 bytes, and 8.47 to 8.24. Writing 2 and 1 ns less, and reading 3 and 1 less | Not used |
| The run's memory is not zeroed | 2 ns in each shuffle | 1 to 4 ns |
| A typical step is found by counting widths, and not by selection | 2 ns in each shuffle | Nothing |
| No branch on whether a page is full | Nothing on the Xeon | Nothing |
| A bitmap says which of a join's keys have several rows | Not measured | Under 1 ns |

The last two were kept on the evidence of the real worker alone, which spent 9 and 3 ns waiting at those places. Whether they help there is not known.

**The index.** A hot hub has 10,000 cuts, and eight rows are searched together, so most rows took 14 steps. Now the logarithm of a row's distance from its key's middle cut
chooses a cell of a few cuts. That arithmetic made Local's routing 6 ns dearer, so up to 2,048 cuts it is left out. What remains of the loss is probably the index's extra passes.

**One run.** A real scan task holds 160 MB of rows and a join task 230, and each wrote them in two or three runs. Each run repeats every block's header, its read at the source, and its
entry, checksum and sorting at the home. Only the bytes and the task's own time were measured. By arithmetic the blocks are now under half as many, and a slot holds up to 200 MB more. A slot under 370 MiB
gets the same runs as before, as does a shuffle of under 12,000 buckets at 1,750 MiB. The price is that a late worker with under 860 MiB a slot hands back such a job's scans, where 330 was enough.

On the whole job, with 30 million scans, four builds along the way ran beside the old one. The eight pairs differed by at most 4% in CPU time, in either direction. The answers that were compared were the same.

## What failed

| Idea | Result on the loaded Xeon, in ns a scan |
|---|---|
| The join guesses each group from four slots without a branch, and checks the keys in a second loop | 16 to 21 with large tasks, and 7 to 9 on Local's shape |
| Reading a column out of the rows with no check of the bounds | No change, although the loop had half the instructions |
| Keeping `x % constant` from being vectorized, since SSE2 must imitate its multiplication | No change |
| The same, with arithmetic's loop written out so that its state stays in registers | Once 2 worse, and once 1 better |
| Prefetching pages only to the second cache; tiles of 16 rows | Not to be told from the noise, in runs that were cut short |

**Wrong guess.** Three of these came from reading a hot loop's instructions, and finding them poor. Fewer instructions bought nothing. On a machine this loaded we could not tell why.

## Not built

| Idea | Why not, by arithmetic |
|---|---|
| Scattering in two steps, by columns | About 25 ns a row against 28. [Like designs](rows-to-memory-and-back.md) had been within the noise |
| Narrowing columns before they are scattered | It is still only 33 bytes to 28 |
| Tighter packing | The first shuffle's row now has 72 bits, and its entropy is about 66 |
