# The nightly job's roofline

**Problem.** At 31a55ce a scan cost about 700 ns of CPU, and took 23 bytes in the two shuffles at 40 TB. We did not know how far that was from
what the hardware allows. The aims were three quarters of the CPU and 18 bytes. **The bytes are met, by a model of the real job. The CPU is missed by far:**
the changes on this page save about 1% of it on one machine.

## The floors

A floor is the best program that we could write for a step, and no proof. For the operators it is the job written by hand, on one thread with warm memory, whose
totals equal DuckDB's. These are profiles of 31a55ce on 100 million scans, on twelve cores of an overloaded EPYC, in ns a scan. *Large* has the real job's tasks
and 32,768 buckets. A figure with a star is estimated.

| Step | Then | Floor | Large: then | Floor |
|---|---|---|---|---|
| Transfer and staging | 163 | 6* | 137 | 28* |
| Other copying, zeroing and allocating, and what had no owner | 114 | 0 | 95 | 0 |
| Routing, encoding and decoding | 134 | 24 | 182 | 45 |
| Decompression, of 35 bytes to 202 | 180 | 117 | 180 | 117 |
| Parsing, of 202 bytes to 32 | 99 | 58 | 101 | 58 |
| Aggregate and arithmetic | 44 | 8 | 49 | 8 |
| Reading files | 15 | 2* | 14 | 2* |
| Window | 12 | 2 | 18 | 2 |
| Sort | 17 | 12 | 26 | 12 |
| Join | 9 | 8 | 10 | 14 |
| **All** | **787** | **237** | **812** | **286** |

Without the profiler the two cost 704 and 796 ns. The join and the sort are near their floors, and the gaps are in moving rows. Up to two fifths of the
transfer was the first touch of memory. The floor's encoder only cuts each row to 11 bytes, so real packing must cost more than it.

At 40 TB on 600 workers the links set the floor, and not the cores. By calculation a worker takes in 63 bytes a scan, which is 210 s. Input is over half of that.
The shuffles' entropy is about 16 bytes, so the links cannot go under 170 s. So a shuffled byte is worth several nanoseconds of CPU there, and almost none on one machine.

## Fewer bytes

`crates/shuffle/examples/real_rows.rs` gives the real writer one task's rows of each shuffle at 40 TB. They are made up, with the generator's ranges and shares.
Times are medians of three runs side by side, on a loaded Xeon. Each line includes those above it.

| Change | By parcel: bytes | Write and read, ns | By hub and delay: bytes | Write and read, ns | Both: bytes |
|---|---|---|---|---|---|
| Before | 11.11 | 61 + 11 | 11.91 | 78 + 7 | 23.0 |
| A key without the bits that its bucket implies | 9.31 | 63 + 11 | 10.07 | 82 + 8 | 19.4 |
| Less work for each block, below | 9.31 | 60 + 11 | 10.07 | 71 + 8 | 19.4 |
| A narrow use of a column is computed before a window | 9.31 | The same | 8.47 | About the same | **17.8** |

**The key's bits.** The hash of a lone integer key now has 16 high bits that can be [inverted](../crates/shuffle/src/places.rs), and a block stores those in place of the
key's lowest 16. The keys of a bucket nearly agree in them. The bits are saved in the second shuffle too, although the parcel is no key there, because a join task has read
neighbouring buckets. Keys of text or of several columns gain nothing. With 40 million scans the shuffles went from 296 and 325 MiB to 263 and 297, and those of late-scans
from 662 and 834 to 622 and 805.

Narrowing and restoring keys take about 1% of the job's CPU on one machine, which is about what the smaller transfer saves there. [We had once guessed](rows-to-memory-and-back.md#bytes)
that it would cost half of its gain on real machines. It costs 7 ns for 3.6 bytes. The trial's hash was linear in the key's high bits. This one scrambles them, and a test
feeds it keys of many strides.

**Narrow uses.** The job needs `scan_id` only as `scan_id % 1000003`, which has 20 bits and not 38. [A rule](../crates/sql/src/rules/narrowing.rs) computes such an expression below
the window, as it does `length(note)` or a time's date. The expression must be the column's only use, and unable to fail. The rule does not pass a filter, since it would
then compute more rows, nor change a window that the plan shares. With 40 million scans it gains nothing (297.2 MiB without it, and 297.9 with), since the ids are then as narrow.

## Less CPU

Each by itself, as a share of the job's profile from JSON, on 40 million scans and the loaded Xeon. There were no hardware counters, and zstd's share served as the yardstick.

| Change | Before | After |
|---|---|---|
| JSON timestamps: the last date of each day of the month is remembered, a clock is checked in one step, and usual fractions have loops of their own | 2.2% | 0.9% |
| A block's rows with NULLs are found once, and not for each column | 1.0% | 0.3% |
| The reader hands over its list of 64-bit values, and does not copy it | 1.7% | 1.7%. **Not kept**: unpacking then meets the cold memory that the copy met |
| Arithmetic does not zero its result first | 3.1% | 2.7% |
| Pages are put in order by counting, and ties are settled without a look at the cuts | Under 0.5% here | With the NULLs, 3 and 11 ns a row at 32,768 buckets, in the table above |
| One check of the bounds in the scatter, one prefetch for a narrow row, and the window's loop inlined | 3.1% | 3.0%. **Not kept** |

All together, with the key's bits, in three pairs that ran at the same moment. Every answer that was compared was the same.

| CPU s | Before | After |
|---|---|---|
| From JSON | 27.3, 26.0, 25.5 | 27.0, 25.6, 25.5 |
| From Parquet | 15.2, 14.8, 14.1 | 15.6, 14.6, 13.8 |
| From JSON at 512 MiB, without the timestamps' change | 27.6, 25.8, 27.1 | 27.1, 25.4, 27.1 |

With the new hash and 20 million scans, the skewed job took 1.02 times as long as its uniform twin, and 1.06 with the hot hub moved. No task had over 1.3 times its stage's median of rows.
At 512 MiB the peak was 332. Those are single runs.

**A wrong guess.** We took the 114 ns of copying and zeroing for a few large buffers. Charged to its callers, `memmove` and `memset` are 7% of the profile, in some twenty places. The largest
two are in zstd, at 1% each, and no other has over 0.6%. Where a copy goes, the next step often pays for the same cold memory.

## What was not built

| Idea | What it would gain | Why not |
|---|---|---|
| Our own zstd decoder, which follows one batch of sequences while it copies the last | 74 ns, measured. It took 0.57 to 0.68 of libzstd's time, and decoded 2,000 random frames rightly | 670 lines, many unsafe, on users' bytes, beside a library that we would still need |
| Layouts of whole JSON lines, found by their commas | 53 ns, measured, with remembered dates | They need AVX2 and few combinations of widths. Free text or a wanted float falls back on the groups of lines, so they would be one more parser. Only their dates were taken |
| Narrowing columns before they are scattered | With widths of 1, 2, 4 or 8 bytes, a row of the first shuffle would go from 33 bytes to 28, by arithmetic | Its ids, parcels and times need over 32 bits at 40 TB, and a later batch may not fit the widths of the first |
| Summaries that fetch only their columns | Their whole stage is about 2% of the job | They decode only those already. A block would need a checksum for each column |
| One worker with many slots | 54 ns, measured, and no wall time from JSON | It is the operator's choice |

## What did not help in the trials at 31a55ce

| Idea | Result |
|---|---|
| libzstd in one shot, or without its copy | 2 to 4 ns |
| No checksum of the input | 15 ns, but it must stay |
| A decoder that only removes branches | 0.8 to 0.9 of libzstd's time |
| Profile-guided optimization of our crates | 2 ns |
| Our crates compiled for the processor, with AVX-512 | 31 ns, of which 21 in the scan. The program would not run elsewhere |
| Batches of 2,048 rows | The scan gains what the rest loses |
| No huge pages | 0.94 to 1.14 of the CPU |
| No homes on one machine | 23 ns, which is noise |
| `sendfile` | Dearer on loopback: 0.5 to 0.85 ns a byte, against 0.4 to 0.6 |
| Pushing blocks to their homes; memory shared with the slot | 9 and 4 ns, estimated. After a push, a loss would redo far more |
| Sending keys, and getting columns back | 76 bits against 67, estimated |
| No sampling stage; no summaries | They cost only 3 and 9 ns |

BOLT, other zstd libraries and decoding two frames at once were not tried.

## All together, on a quiet machine

With [fewer copies](fewer-copies-of-a-shuffle.md), and everything else since 31a55ce, in six runs of each build in turns at 2c85de2:

| | 31a55ce: wall s, CPU s | Now | Ratio |
|---|---|---|---|
| From JSON | 5.01, 71.3 | 4.96, 71.7 | 0.99, 1.01 |
| From Parquet | 3.09, 42.1 | 2.65, 35.7 | 0.86, 0.85 |

Parquet saves 6 s of CPU, and shares all but its scan with JSON, which saves nothing. The runs of one build differ by a quarter, so that may be noise. The parser of JSON
[had not become slower](json-lines-in-chains.md).

The same comparison at d596d78, with that page's parser and a faster router and writer:

| | 31a55ce: wall s, CPU s | d596d78 | Ratio |
|---|---|---|---|
| From JSON | 4.75, 67.9 | 4.23, 61.1 | 0.89, 0.90 |
| From Parquet | 2.99, 40.3 | 2.76, 37.1 | 0.92, 0.92 |

**Parquet's ratio is worse than at 2c85de2.** Round by round it was 0.95, 0.96 and 0.78, and DuckDB's own time moved from 3.95 to 4.80 s. JSON gained more than the profiles explain. So six runs seem unable to
resolve 7%, in either direction. We did not run 2c85de2 against d596d78, which would rule out a slowdown.
