# Where TPC-DS's time went

**Problem.** At scale 10, TPC-H may take 1.25 times as long as in DuckDB, and TPC-DS 1.4 times. They took about 1.6 and 2.2
times. The [benchmarks](../docs/benchmarks.md#tpc-h-and-tpc-ds) have the times at the end of this work.

**How it was measured.** Each query ran on 16 one-slot workers, and its answer was compared with DuckDB's. The job's events
gave each stage's tasks, rows and CPU, and the longest chain of stages that waited for each other, which we call its *depth*.
The machine was shared, at a load of 50 to 180 on 32 cores. So depths and rows are exact, CPU times are good to about a
quarter, and wall times come only from the quiet machine. "Before" is 63ed452.

We expected bad plans and slow operators. But in TPC-DS the tasks took 388 s of CPU, and DuckDB took 387. The time went
into waiting: the 99 queries had a depth of 1,160, and many stages had one to three tasks for 16 slots.

| | TPC-H depth | Tasks' CPU s | TPC-DS depth | Tasks' CPU s |
|---|---|---|---|---|
| Before | 181 | 137 | 1,160 | 388 |
| A first draft of 647b43d | 156 | 112 | 857 | 347 |
| 647b43d | 163 | 105 | 885 | 316 |
| With all the changes below | 163 | 89 | 856 | 297 |
| DuckDB, all its CPU | | 96 | | 387 |

## Waiting

**The small tables of a star were read one after another,** because a side is planned only once the runtime filters that may
reach it are known. Making each filter a future would have let planning go on, but the choice of the side that goes first
uses the filters' measured sizes. Instead [a second walk](../crates/planner/src/join/start.rs) starts every side that no
filter can reach, and every scalar subquery. It changes no plan, since the planner later finds those stages by their content.

**Most lists of keys skipped nothing.** The sales are not stored by date, so every row group has every day. A table's sample
now records each integer column's range, and whether its row groups are narrower than that. The same range mends an estimate:
a year is 0.5% of the calendar, but 20% of the days in the sales.

**Stages of under 64 MiB left slots idle,** since a task had at least 4 MiB. Their buckets now make one whole wave of tasks of
512 KiB or more. The size above which a key is split has not changed, or small windows would pay for a repartition.

**Two aggregates that are joined** ran one after the other, for a filter that passed nearly all. In query 31 the first had 1,846
rows out of 29M, which looked selective, but those were all the counties. Alike aggregates now run at once,
which took its depth from 26 to 10.

**A filter's input now runs beside its subqueries.** At first the planner did that by planning the input twice, which looked
harmless, since stages are found by their content. But a chain of 16 such filters then took 9 s to plan, and 24 did not end.

## The price of a task

A scan task reads a footer, builds each broadcast table and writes a file. Scans of Parquet therefore have one to four waves,
by the bytes that they decode, and no longer always four and a few tasks more. They keep four where row groups may be
skipped: with one wave, three of the 16 tasks of query 38 did all the work.

A broadcast side was written to as many buckets as the other side might need, so each task read thousands of tiny blocks.
It now has one bucket if it is estimated at under 2 MiB, and is repartitioned if that was wrong.

Two first guesses were too bold. With one bucket up to 8 MiB, queries 4, 17, 47 and 72 repartitioned one to four sides each.
Taking a broadcast byte to cost twice a shuffled one, and not four times, took query 67 from 23 s to 40: the join by item had
also brought the groups of the `ROLLUP` above it together. The planner still does not know of that effect.

On the quiet machine, over a quarter of all CPU was outside the tasks, at 8 to 14 ms for each task of a scan. Each range of a
local file was opened anew and passed between four threads. What the kernel has cached is now copied at once.

## Operators

| Change | Query | Tasks' CPU s before | After | DuckDB |
|---|---|---|---|---|
| Small decimals are added and multiplied without a check at each step | TPC-H 1 | 16.0 | 8.6 | 5.2 |
| Dictionaries of texts stay [encoded](../crates/operators/src/encoded.rs) | TPC-H 1, 12, 19 | 8.6, 4.5, 4.5 | 6.7, 3.4, 3.2 | 5.2, 2.2, 3.7 |
| An outer join below an inner one on its padded side becomes inner | TPC-DS 93, quiet machine after | 5.4 | 1.7 | 3.3 |
| A `ROLLUP` first groups by all its keys in each task | TPC-DS 22, likewise | 11.5 | 5.5 | 38.1 |

The first row includes the larger scan tasks, which went in with it.

**Dictionaries** could have been a type in the plan, but each file decides for itself how it stores a column, and reading plain
pages as a dictionary means hashing them. String views would have changed every operator and the shuffle. So a batch may differ
from its plan between the scan and the first operator that holds or moves rows. Narrow decimals use the same path.

**Dense integer keys** make a bitmap in place of a Bloom filter. It needs no hash and passes no key by mistake. The range that
decides this is only sampled, so keys wrap round, and a wrong range costs selectivity but never a row.

**A repeated aggregate** is computed again for a use whose runtime filter leaves a tenth or less, if it has only counts, minima,
maxima and exact sums. A sum of floats stays stored, since TPC-H 15 compares such a sum with its own maximum. Queries 4, 11, 39
and 74 did not need this: each use already has its own year or month, so their copies differ and none is stored.

## What is left

- **Each stage costs about 7 ms** that no task computes in, and each query about 40 ms to start the client and to plan.
  At a depth of 160 and 900, that is about 2 s of TPC-H and 10 s of TPC-DS, and TPC-H misses its limit by 0.9 s.
  Running a Bloom filter or a list of keys inside the stage that makes its rows would save about a fifth of the depth.
- **Aggregating before a join** would spare queries 4, 11, 23, 38 and 74 perhaps 25 s of CPU, since the ten rows of a ticket
  share a customer. It was not built: where rows do not repeat it only adds work, and nothing tells the planner beforehand.
- **A join after an aggregate on the same keys** shuffles again (TPC-DS 78), and TPC-H 10 carries its customers' texts through
  three shuffles.
- **Decoding Parquet** is about a third of the tasks' CPU, in the library: Snappy, and the padding of NULLs.
