# A Snappy decoder of our own, which is not shipped

**Problem.** TPC-H took about 1.2 times DuckDB's time, where 1.15 is allowed. Snappy had 22% of the samples, and no other function over 5%.
Most writers of Parquet choose Snappy, and so does Reweave, so a gain there is a gain for most tables.

**A faster decoder was built (ca8679e4) and taken out again (b9059322).** It would be a second decoder on users' bytes, beside a library that we still need, which is also why one
for zstd was [refused](the-nightly-jobs-roofline.md). The changes to decimals and to long pages below are in the engine.

## The decoder

In a column of 64-bit numbers, each value is a literal of one or two bytes and a copy of the rest. The crate `snap` took 5.5 ns for that pair. We guessed at
mispredicted branches, and then at the copies. It was neither: a decoder that made none of its short copies was no faster on scattered integers. Each tag gives the place of the next, so the time goes
in a chain of dependent loads.

These are times over `snap`'s, on the pages of eight row groups of TPC-H's tables. Each is from the best of 5 to 11 passes, in turns, on a shared EPYC at a load of 10 to 45.

| Decoder | Scattered integers (`o_totalprice`) | Ascending (`p_partkey`) | Text (`l_comment`) | Unsafe code |
|---|---|---|---|---|
| Google's, as the crate `snappy_src` builds it | 2.2 | 3.3 | 1.7 | C++ |
| No branch on the kind of tag | 0.98 | 1.25 | 0.70 | Yes |
| The same, with checks of bounds | 1.08 | 1.36 | 0.78 | No |
| A literal and its copy from one register | 0.67 | 0.94 | 0.79 | Yes |
| Each byte's step found beforehand, with vectors | 0.52 | 1.06 | 0.61 | No |
| **The same, with no read of a literal just written** | 0.50 | 0.54 | 0.56 | No |

We did not find out why Google's was so slow. The crate's build probably lacks its tuning, and it would also have needed a C++ compiler.

The last is the one that was built. It has about 110 lines, none of them unsafe, and
a test held it to the library's verdict and bytes on 90,000 damaged inputs. Its share of TPC-H's samples was 12%, and about 1% more for finding the steps.

**It is no faster on everything.** Hexadecimal digests took 1.06 of the library's time, and runs of one value 1.03 to 1.16. Pages that did not compress took up to 1.2,
but those cost a fifteenth as much as others. URLs took 0.83, timestamps 0.81 and rounded floats 0.70.

The Parquet library has no hook for a codec, so it was told that the pages are not compressed. A page's plain length was therefore checked only against Snappy's own header, and not against the page's too.

One trap: the compiler merged two `copy_within`s of fixed lengths into one call of `memmove`, which took back half of the gain.

## Decimals

The test that both operands fit 64 bits was part of the loop of the arithmetic. It compiled to moves through vector registers and a flag in memory, and those loops had 17% of query 1.
The test is now a loop of its own. With Snappy's gain already in, query 1 went from 5.86 to 5.17 s of CPU (medians of five, 6 workers), and from 5.26 to 4.38 (of three, 16 workers), at a load of 70 to 100.

## A long page above a sparse filter

The [search for a bound](several-distincts-and-later-pages.md#later-pages) was wasted if the filter left fewer rows than the page ends at. For a page that ends after row 1,000, a sampling stage now tries the filter first.
If too few rows pass there is no search, and the sort needs no sample of its own. So such a query has as many stages as before the search was brought in, and a narrower sample.
These are CPU seconds, as medians of five with 6 workers. At a load of 70, wall times meant little.

| `SELECT * FROM orders` | With our decoder | And the sample | DuckDB |
|---|---|---|---|
| `LIMIT 5000`, where a remainder leaves 2,926 rows | 2.49 | 2.30 | 2.25 |
| `LIMIT 5000`, where one clerk has 1,522 | 2.57 | 1.83 | 1.57 |
| `OFFSET 10000`, where half of the rows pass | 0.48 | 0.51 | 0.08 |

The last line is the price: one more stage, of about 15 ms. A page within the first thousand rows is still searched for without a sample, and in vain if the filter leaves fewer.

## All three on a quiet machine

a2de6808 has none of these changes, and 05294ad2 has all. They took turns on a 32-core EPYC, with 16 workers. Cells are Reweave's total over DuckDB's, for each round.

| | a2de6808 | 05294ad2 |
|---|---|---|
| TPC-H, time | 1.14, 1.09, 1.12 | 1.11, 1.10, 1.05 |
| TPC-H, CPU | 1.00, 0.95, 0.99 | 0.94, 0.95, 0.90 |
| TPC-DS, time | 1.09, 1.08 | 1.26, 1.06 |
| Web logs, time | 1.19, 1.12 | 1.27, 1.19 |
| Everyday queries, time | 1.03, 1.03 | 1.04, 0.97 |

So the decoder's tenth of the samples became about 5% of the CPU, and a gain in time that is within the noise. We had expected twice that. And on this machine TPC-H met its limit without it.
In the first round of 05294ad2, DuckDB too took a fifth longer on TPC-DS, so the host was probably busy. The web logs were worse in both rounds, and we did not find out why.
The engine as it is, with only the two smaller changes, was not timed here.

## What failed

**A runtime filter of more keys** (308210c3). Queries 9 and 21 shuffle all of `orders`, because the other side's 1.5 to 3.3 million keys count as too many. Allowing them cut the CPU of those joins' tasks
by a third or more. But each filter is one more stage. On a quiet machine, in three rounds in turns and with our decoder in both builds, TPC-H took 1.12, 1.12 and 1.12 times DuckDB's time with it, and 1.08, 1.10 and 1.12 without.
Query 9 took 0.65 to 0.76 s against 0.71 to 0.79, query 21 was the same, and TPC-DS took 1.05 against 1.06 and 1.07. It was taken out.

**Checksums of local files** were on the last list of suspects. A pinned table is remembered for a minute, so only the first query of each minute pays.

## What is left

Snappy is still over a fifth of the samples. Apart from it the profile is flat. The library's dictionaries have 4% of the samples, copying memory 4%, and allocating and clearing it 9%. The workers' own processes, outside tasks, have a fifth.
Queries 10 and 2 are still the worst, for [the same reasons](several-distincts-and-later-pages.md#what-is-left).
