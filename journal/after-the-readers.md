# What a row costs after it has been read

**Problem.** From a Parquet copy of the scans, the nightly job was only 1.1 to 1.3 times as fast as DuckDB. On 30 real
machines its workers were 97% busy, and the join and the window were 45% of their computing. The profile was flat: no
function outside the readers had over 3.5%. Late-scans took 2.01 times as long as the nightly job, with shuffles of 32
to 36 bytes a row, and a byte that crosses those machines' tunnels costs 5 ns of CPU.

Except in the last two sections, the figures are from a machine with two or three runnable threads for each core. Builds
ran side by side, and differences under 10% mean little.

## The shuffle's blocks

Nanoseconds and bytes for each row, the best of seven, by `crates/shuffle/examples/blocks.rs`. Before is f2a942f's
format, and after is 85f012a's.

| Columns | Buckets, run | Rows in a block | Write | Read | Bytes |
|---|---|---|---|---|---|
| Nightly | 640, 20 MiB (Local) | 820 | 31 → 28 | 5.7 → 4.3 | 10.1 → 10.1 |
| Nightly | 8,936, 109 MiB (Long) | 300 | 42 → 36 | 6.1 → 4.9 | 10.6 → 10.5 |
| Nightly | 32,768, 109 MiB | 83 | 55 → 48 | 7.7 → 6.7 | 10.9 → 10.9 |
| Nightly | 65,536, 109 MiB (40 TB) | 41 | 56 → 49 | 10.1 → 9.7 | 11.4 → 11.5 |
| Late-scans | 640, 20 MiB | 350 | 130 → 105 | 27 → 34 | 31.1 → 20.3 |
| Late-scans | 32,768, 109 MiB | 35 | 205 → 167 | 38 → 49 | 36.3 → 23.9 |

- **Floats that were decimals** go as integers, and **strings** get a dictionary or lose their common prefix before LZ4
  sees them. Late-scans' two shuffles went from 920 and 1,045 MB to 604 and 725 MB for 30M scans. Reading is dearer.
- **NULLs** are the lengths of their stretches. They were a packed list of flags, eight bytes each while in memory.
- **Many buckets are grouped in two passes** that fit the cache. One pass against two: 42 and 36 ns at 8,936 buckets, but
  28 and 34 ns at 640. So there is one pass up to 1,024 buckets.
- **Wrong guess:** that the cost of each block would rule at 40 TB. Blocks of 41 rows cost only 13 ns a row more to write
  than those of 300.
- **Not built:** deltas for ascending integers. By arithmetic they would save `scan_id` 4 to 6 bits of a row's 85. The
  nightly job's other columns are within a bit or two of their entropy.

## Operators

CPU seconds of a stage, for 30M scans, before and at 85f012a.

| Stage | Before | After | What changed |
|---|---|---|---|
| Nightly: join | 3.15, 4.42, 4.35 | 2.69, 3.43, 3.96 | Our own join on packed keys, which does not copy the streamed side |
| Plain: join and aggregate | 2.57 | 1.87 | That, and groups by packed keys |
| Nightly: window and aggregate | 4.24, 6.62, 7.08 | 3.82, 5.84, 5.48 | Those groups; a sort that divides first; moving two results in place of five columns |
| Late-scans: window | 5.06 | 3.79 | Moving two results in place of twelve columns |

- A window no longer always gives its rows in sorted order, nor a join in the streamed side's. Both orders still depend
  on the data alone.
- Taking one batch after another off the front of a long array counted its NULLs again each time. That was 1% of a job
  whose tasks had 3.5 million rows.
- **The first packed table lost to DataFusion's on 30 million groups** (14.5 and 16.4 s against 13.4 and 14.2): each
  collision was a second cache miss. With spare bits of the hash in each slot it took 11.6 and 11.8 s. Looking up a whole
  batch before inserting made small tables a third dearer, so only large tables have their slots read ahead.
- A top-n drops the rows beyond its current bound before it sorts.

## What did not help

The Local run on a quiet 32-core EPYC, in turns, in seconds. The machine itself slowed by a fifth from the first round to
the third, so read down the columns. The code is 85f012a with a later JSON parser.

| | From JSON | From Parquet |
|---|---|---|
| As shipped | 5.67 (a cold start), 4.49, 5.30 | 2.98, 3.51, 3.62 |
| Thin LTO and `target-cpu=x86-64-v3`, the mean of two | 4.60, 5.15, 5.34 | 3.08, 3.48, 3.50 |
| No huge pages | 4.66, 4.79, 5.71 | 3.33, 3.63, 4.02 |
| Blocks over 10 KB from glibc's allocator, in one arena | 4.40, 5.01, 5.47 | 3.13, 3.78, 4.05 |
| The same with huge pages | 4.30, 5.62, 5.25 | 3.21, 3.47, 3.71 |

So the build settings stay, and LTO would also have been paid again for each of CI's test programs. Zeroing fresh pages
is 10 to 15% of a profile on the loaded machine, and we took mimalloc's pages for each size and thread to be the cause.
But its version 2 touched more memory, and a best-fit allocator saved under 2 s of system time and lost as much in
user time.

## Where that leaves the Local run

`benchmarks/run local parquet --only nightly` on a quiet 32-core EPYC, in turns, with every answer checked. The new
build is bbabbbe's operators on a slightly earlier main, with the new shuffle and readers.

| | Wall s, each run | Median | DuckDB's median / this | Target |
|---|---|---|---|---|
| From JSON, f2a942f | 5.47, 5.92, 5.90, 6.00, 5.97, 5.65 | 5.91 | 2.4 | |
| From JSON, now | 5.90, 4.86, 5.18, 4.98, 5.20, 5.03 | 5.11 | 2.8 | 3.2, **missed** |
| From Parquet, f2a942f | 3.42, 3.64, 3.36, 3.47, 3.42, 3.57 | 3.45 | 1.36 | |
| From Parquet, now | 3.66, 3.55, 3.87, 3.93, 3.49, 3.72 | 3.69 | 1.27 | 1.6, **missed** |

From Parquet the job is 7% slower than it was, so the stages' gains above do not show in the whole job. We have not
found out whether they vanish on a quiet machine, or are spent in the new shuffle and the Parquet reader. The next step is
each stage's CPU for both builds on that machine. In the earlier trial there, the scan took 10 to 12 s of CPU, the join 9
to 12 s and the window 13 to 15 s, and about 7 s were outside the tasks.
