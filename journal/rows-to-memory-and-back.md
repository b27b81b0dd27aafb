# A row should go to memory once

**The problem.** From a Parquet copy of the scans the nightly job was 1.27 times as fast as DuckDB, where 1.6 is asked for,
and 7% slower than at f2a942f, although each stage had been made cheaper. Nobody knew why.

**How it was measured.** There were no hardware counters, so `perf` sampled the clock, and each sample was charged to the
nearest function of ours on its stack. The Local run has 100 million scans, so 0.1 s of CPU is 1 ns a scan. Most profiles
are of a Xeon under a load of 80 to 180, and only large differences in them mean anything. [The benchmarks](../docs/benchmarks.md)
have the whole job on a quiet machine.

## What the 7% was

Memory, and not arithmetic. Page faults were 12 to 17% of the profile, and `memmove` and `memset` another 12 to 14%. These machines
hand free pages back to their host, so the first touch of a page cost 2.1 ns a byte, against 0.14 to write it again. A
load or a store that missed the second cache cost 10 to 19 ns, even with many under way.

A worker's peak had grown from 261 to 378 MiB between f2a942f and 63ed452, which at that price is 4 s of CPU for 16 workers.
The new memory was prefetched shuffle input, and up to 128 MiB of files that each of two tasks read ahead, even from a
local disk. Local files are now read 8 MiB ahead. **That alone did not show** in runs that followed each other at once on a quiet
machine (6.6 s of system time against 6.4), probably because pages are then still warm. So the size of the effect is inferred.

## The shuffle's writer

It held a run's batches, and then scattered each column into a fresh, zeroed array. So no operator before it could reuse a
warm buffer, and a run was written and read three times. Three designs copy each batch at once into rows of a fixed width.
CPU seconds on a quiet EPYC, from Parquet, medians of three runs in turns. The last two columns have tasks of 200 MiB and
about 8,000 buckets, as Long does, and are means of two runs.

| Writer | Commit | Scan | Join | System | Large join | Its system time |
|---|---|---|---|---|---|---|
| Columns, scattered at the end | 63ed452 | 11.6 | 9.9 | 7.7 | 12.7 | 17.2 |
| The same, always in two steps of 512 KiB | | 12.3 | 10.8 | 7.4 | | |
| **Pages by bucket** | e59d800 | 11.2 | 9.9 | 7.0 | **10.7** | **7.9** |
| Pages by group of buckets, read through lists of rows | d20a6a3 | 11.9 | 9.4 | 6.8 | 13.1 | 8.5 |
| The same, moving whole rows | c2fe202 | 11.9 | 10.9 | 6.6 | 12.6 | 8.2 |

**A wrong guess.** We expected to halve the writer, and on Local all five are within the noise. Two steps that each fit the
cache cost as many instructions as they save in misses. The gain is at scale, where one reused allocation spares half of the
system time. Pages by bucket are also the simplest, and were kept, with prefetching (fb33f34).

**Their limit.** With 32,000 buckets, as at 40 TB, the lines that are being filled no longer fit the cache. The writer alone
(`crates/shuffle/examples/blocks.rs`, on the loaded Xeon, faults left out) then took about 30 ns a row more than the old one,
where it took the same at 8,000 and 10 less at 650. The faults that it saves at that size were 90 ns a row in the table above.

Half as many buckets, and runs of under half the size, changed nothing that we could measure.

## Bytes

On real machines a shuffled byte costs about 10 ns, so a bit is worth more than an instruction or two.

- **Rising columns are stored as steps.** Rows keep their order in a bucket, so an id takes the bits of the number of buckets,
  and not of its range. The first version had no exceptions, and would have done nothing on Long, where a task's files are
  not neighbours. Now the jumps between files are stored apart (8827b67). From Parquet, the two shuffles went from 973 and 975 MB to 810 and 900.
- **Short codes**, such as `SC-400-0564`, are stored as the few bits in which they differ. With the steps, a row of late-scans
  went from 20.3 to 18.2 bytes in the writer's benchmark.
- **Not built:** a routing hash that can be inverted would let a block leave out the 13 bits of its key that its bucket
  implies. We put its cost at half of its gain on real machines, and it would be a loss on one.

## The operators

Nanoseconds a scan on the loaded Xeon, from one profile each.

| What | Before | After | Change |
|---|---|---|---|
| Finding groups and matches | 53 | 28 | A key's columns take the bits of their ranges, so most keys are one word. Slots are prefetched |
| Routing by cuts | 41 | 20 | An integer's order is encoded in place, and only the cuts near a row's hash are searched |
| The sort, apart from its radix passes | 26 | 12 | Digits are computed a tile at a time, and never stored |
| The radix passes, in a benchmark of their own | 14 to 27 | 7 to 22 | The dividing pass prefetches, and may take 9 bits |
| Parsing JSON, scaled by zstd's time | 97 | 73 | Timestamps have patterns, strings and lines end by vectors, and the next lines are loaded together |

- **A partial aggregate that merges nothing** made some pieces of Long five times as dear as others. Small tables were
  [tried before](where-the-nightly-jobs-time-went.md) and dropped, because the first rows misjudge keys that come round seldom. Now a full
  table is the judge: if it merged under 5% of its rows, small ones follow for 16 times as many. On 40 million distinct values the
  stage took 9.0 and 8.2 s, against 11.9 and 11.8, with the new writer's gain included.
- **The new search of the cuts was at first half as slow again as the old one.** The compiler had turned `select_unpredictable` into
  a branch. Written as a shift it takes 6 to 10 ns where neighbouring rows share a key, and where they do not it takes the old tree's 11 to 16.
- **AVX2 is chosen at run time in three loops**, which compare or shift 64-bit integers. The range of a block went from
  13 ns a scan to under 4, though a part of that is that its values are now in the cache.

## The whole job

**Both figures are missed.** The job is 2.82 times as fast as in DuckDB where 3.2 is asked for, and 1.51 times from Parquet
where 1.6 is. It was 2.8 and 1.27 times, on a faster machine of the same kind, so the ratio from JSON shows none of the gain
above. We do not know how much of that is the machine: the run against f2a942f on it was cut short. Tasks moved into child
processes meanwhile, which costs about 2%. On 16 real one-core machines, a build with most of these changes and with the child
processes computed for 0.865 times as long as 63ed452, and late-scans took 1.5 times as long as the nightly job.

Link-time optimization was not tried again. [Thin LTO with AVX2 everywhere](after-the-readers.md#what-did-not-help) had gained
nothing, and the profile is of memory and of zstd, which neither would change.

## What is left

On the quiet EPYC zstd takes 160 ns a scan, with its checksum and the copy out of its window. Outside it and the parser, no function
of ours has 5% of the job. Copying shuffled bytes through the page cache and two sockets is about a sixth of the job from
Parquet, and a tenth of the slots' time is idle. Late-scans takes 1.7 times the nightly job's CPU on one machine, and shuffles 2.2 times its bytes.
