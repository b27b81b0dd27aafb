# Where TPC-H's time went

**How it was measured.** Scale 10, 16 one-slot workers, every answer checked against DuckDB. The machine was shared, at
a load of 90 to 140 on 32 cores, so wall times meant little. The figures are CPU seconds of the coordinator and all
workers, from one run each, and they moved by up to a fifth between runs. Each stage's rows and CPU came from the job's
events, and the rest from `perf`.

At 0ab7b69 the 22 queries took 301 s, and DataFusion 244 s. After the three changes below they took 153 s, and 146 s beside
its 232 s when each query ran twice; the figures "after" are of that second kind. They went in together, so each is judged here by the stages that it changed.

## 1. Rows were moved and joined, only to be dropped by a later join

Joins ran in the order that the query names its tables. Query 7 shuffled 18M line items and all 15M orders before
meeting its two nations. Query 17 averaged all 2M parts to use 2,000, and query 18 joined 60M rows to keep 624 orders.

| Option | For | Against |
|---|---|---|
| Reorder joins by cost | The textbook answer | Needs statistics that JSON and CSV lack, and does nothing for a grouped subquery or an `EXISTS`. Not built |
| DataFusion's dynamic filters | They exist | Filled through shared memory, at a moment that depends on timing, so tasks would not repeat. Not built |
| **A Bloom filter of the side that ran first, sunk into the other's plan** | Needs only measured sizes. Chains from join to join, which makes their order matter little | More stages, one after another |

The third is the [sieve](../crates/planner/src/runtime_filter.rs), now called a runtime filter. It is a stage's output like any other, so recovery needed
nothing new.

| Query | 7 | 17 | 18 | 20 | 21 | 22 |
|---|---|---|---|---|---|---|
| Before | 21.5 | 21.8 | 27.0 | 9.4 | 27.8 | 4.6 |
| After | 6.7 | 5.5 | 11.3 | 5.1 | 15.3 | 1.7 |
| DataFusion | 16.4 | 22.1 | 32.4 | 7.3 | 34.0 | 1.5 |

**A sieve never gives up.** Most engines stop testing when a filter passes nearly everything. Under an aggregate, one
task that stopped and another that did not would make half a group. The join would drop it in the end, but
`1 / (count(*) - 1)` could fail on the way. So the planner decides once, from the first side's measured rows.

**It sinks no further than a filter could**: not into the padded side of an outer join, a window, a limit, a grouping
set, or a subplan that is used twice. It is a kind of broadcast, so `broadcast_limit=0` turns it off, and the nightly
job's figures owe nothing to it.

## 2. Every task built the same large hash table

Filling join tables was 11% of all samples. A side was broadcast if its copies came to twice the other side's bytes, as
if a byte cost the same to hash as to shuffle. In query 5, each of 99 tasks built a table of 2.3M rows, and that stage
took 38 s. The copies may now come to an eighth of the other side, whose size is a guess from before its filters.
With the sieve, query 3 went from 30.9 s to 6.7, and query 5 from 44.2 to 5.8.

Sharing one table among a worker's tasks would keep more broadcasts. It was not built: it needs a cache with a budget
and a lifetime, and with one slot it would still build the table 16 times.

## 3. Several tasks decoded the same row group

A small table was cut into 64 tasks however few row groups it had, and a task that takes part of a row group may have
to decompress all of it. Scans now get whole row groups, unless those are large. The scan of `part` went from 64 tasks
and 0.55 s to 17 and 0.39 s in query 2, and that of `customer` from 64 and 2.8 s to 13 and 1.1 s in query 10, where it
is also sifted.

## 4. Stages waited for no reason

A small table was read only once the other side of its join had been planned, so the tables of a star were read one
after another. A side that is guessed to be tiny now runs at once. And a few rows that one task had merged were
shuffled to another to be sorted; they are now sorted where they are, which saves most queries a stage. Neither was
timed: the machine's noise was larger than a stage.

## The peers

One round at 58ea7f0, at a load of 30 to 70, which was stopped after query 19. Ballista 55.0 cannot plan query 16 at
this scale (its `NOT IN` must fit one task), and that query is missing from its sums.

| Queries 1 to 19 | Reweave | DataFusion 55.0 | Ballista 55.0 | Spark 4.3 |
|---|---|---|---|---|
| Wall s | 25.4 | 44.6 | 55.2 | 270.9 |
| CPU s | 134 | 195 | 225 | 1,714 |

## What is left

Reading Parquet: Snappy alone is 13% of the samples, and copying and clearing its buffers about as much again. Decoding
the other columns only for rows that pass was not tried, because the rows that pass are scattered over every page, and
the page must be decompressed anyway. Queries that only scan and group (1, 6) cost 1.2 to 1.4 times DataFusion's CPU.
