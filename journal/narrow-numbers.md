# Numbers of 64 bits, and one row of states for each group

**The problem.** Filter, expressions and aggregate cost the nightly job 70 ns a scan, where [one loop by hand](the-nightly-jobs-roofline.md) costs 8. With its columns
cached, TPC-H 1 took 4.8 s of CPU, and DuckDB 1.3. Each step made a fresh array, decimals were widened to 128 bits, each row's arithmetic
was checked, and each aggregate made its own pass over its own array.

**How it was measured.** On an EPYC with about two runnable threads for each core, with the old and the new build side by side. An operator's time is from
`EXPLAIN ANALYZE` of 30 million scans, and is elapsed time, so all are too high. Differences under a tenth mean nothing.

## The design

**Ranges in place of checks.** A batch's column is measured once, and each step works out its result's range from its operands'. If that fits the
type, no row can overflow, and the loop is a plain vector loop that overwrites its operand. If it does not, the step gives up, and DataFusion evaluates
that expression for that batch. So [a program](../crates/operators/src/narrow/mod.rs) has no errors of its own, and needs no selection of rows for a `CASE`: a row that is excluded can at worst
send its batch the slow way. The ranges also show when a product takes one instruction, and when a quotient is exact in doubles, which vectors can compute.

**Decimals** are the same numbers. A projection hands them on in 64 bits, as a scan already could.

**[One row of states](../crates/operators/src/totals.rs)** holds a group's counts, sums, minima and maxima, and one loop updates them all. A sum has 64 bits, and takes a batch only while
the sum of rows times magnitudes fits. Other batches go to the call's old accumulator, which also takes the narrow states at the end. So the rules for overflow and precision are still written once.

**What lies under a NULL is set to zero** before a range is measured. Otherwise it would choose the path, hence a table's size, hence where a partial aggregate flushes, and so a task's digest.

## What each gained

The changes went in together, so each is judged by the operator that it changed. The nightly job's figures are ns a scan, as medians of three pairs.

| Operator | Change | Before | After |
|---|---|---|---|
| The scan's filter | [Texts are compared](../crates/operators/src/equal_texts.rs) by length and first word; a long batch is not copied again to join a short one | 22.3 | 17.7 |
| The delay, and `scan_id % 1000003` | Programs | 13.7 | 10.2 |
| The aggregate's arguments | Programs, in which `delay_rank * 20 <= hub_scans` is computed once | 17.0 | 10.4 |
| The partial aggregate | One row of states, then still with a pass for each kind | 34.5 | 34.6 |
| **All** | | **88** | **73** |

**So the nightly job saves about 2% of its CPU, and the roofline is missed by far.** The single pass came later, and was not measured by itself.

| CPU s, at scale 5, from Parquet without the cache, the better of two | TPC-H 1 | 6 | 12 | Seven others that mostly join |
|---|---|---|---|---|
| Before | 3.02 | 1.30 | 1.73 | 17.8 |
| After | 1.92 | 1.10 | 1.55 | 17.8 |

The first 67 queries of TPC-DS, at scale 2, took 74 s before and 72 after, in one pass. That includes the dense join below, whose gain is thus within the noise.

## Wrong guesses

- **That the nightly job would save 45 ns.** Its arithmetic was never the larger part. Finding a row's group, and then its states, are loads that miss the second cache, and so is the first
  write to each fresh array of a batch. Filling a column with a constant took 0.4 ns a row.
- **That a selection would be needed.** By the profile, the nightly filter's copying is a few ns. Much of the rest is the fixed cost of a batch, whose code has left the caches during the 3 ms that
  the batch took to parse. Selections would have had to reach every operator and the shuffle's writer, and were not built.

## What failed

**A pass for each kind of state**, over tiles of 512 rows, with the next tile's states prefetched. The second and third passes still waited for their states, since two tiles do not fit the first cache.

**Updating every state for every row.** TPC-DS 59 has seven sums, each of which is NULL for six rows in seven, and its aggregate took 2.5 times as long as before.
Now a column that is mostly NULL has a loop of its own over its values. The whole query still took 0.74 s against 0.60, while TPC-DS 43, 2 and 62, which are alike, took 1.01 against 1.11.

**Hash lookups without branches**, again. [They had lost](after-the-scan.md#what-failed) on a Xeon. Nanoseconds a lookup, the best of five in a program of their own:

| Keys; lookups that miss | Today's loop | The best of four slots, checked in a second loop | Eight slots compared as a vector | One slot a round, for the rows in doubt |
|---|---|---|---|---|
| 1,000; none | 4.4, 4.7 | 6.0 | 7.0 | 6.0 |
| 70,000; 1%, as in the nightly job | 7.9, 7.0 | 7.9 | 9.4 | 8.3 |
| 120,000; 50% | 17.7, 15.9 | 18.2 | 16.7 | 14.7 |
| 120,000; 95% | 19.1, 16.2 | 25.2 | 9.3 | 13.0 |
| 2 million; none | 37.0, 34.4 | 23.6 | 35.5 | 34.6 |

Each wins somewhere and loses on the common case. Runtime filters already drop most rows that would miss. What was kept needs no hash at all: if a join's one key has few gaps, a key's place is its distance from the least.

**Not tried:** compiling to machine code, and AVX-512. The loops that they would shorten are no longer where the time goes.
