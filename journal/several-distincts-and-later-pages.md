# Several DISTINCTs, later pages, and TPC-H again

## The problem

[Fresh queries](a-third-set-of-fresh-queries.md) left two kinds over the limit of 3 times DuckDB's time plus 50 ms: four `count(DISTINCT)`s
of few values each, and `ORDER BY id LIMIT 50 OFFSET 10000`. TPC-H took 1.23 times DuckDB's time, where 1.15 is allowed.

Figures are seconds of wall time, and of all CPU in brackets, on TPC-H's tables at scale 10. Each is the median of three runs, with the two builds and
DuckDB taking turns, and every answer compared. There were **6 one-slot workers and 6 threads**, on a shared 32-core Xeon at a load of 5 to 15.
Fixed costs weigh less there than with the benchmarks' 16. All changes were timed in one build, on queries that one or two of them bear on.

## Groups

| Query | Before | After | Its worst run | DuckDB |
|---|---|---|---|---|
| Four `DISTINCT`s: two texts, a decimal and a date | 2.08 (11.9) | 0.44 (2.5) | 0.46 | 0.20 (1.1) |
| Three decimals and an integer | 2.66 (14.9) | 0.48 (2.8) | 0.48 | 0.21 (1.2) |
| Four within two groups, beside a count | 3.41 (19.6) | 0.85 (4.9) | 0.92 | 1.03 (6.1) |
| Four, of up to 15 million values | 4.07 (23.9) | 3.12 (18.4) | 3.20 | 2.47 (14.7) |
| `GROUP BY` a text and a small integer | 0.65 (3.6) | 0.20 (1.1) | 0.21 | 0.28 (1.6) |
| `GROUP BY` two decimals | 0.42 (2.3) | 0.21 (1.1) | 0.21 | 0.30 (1.7) |
| A `ROLLUP` whose finest groups are nearly rows | 2.53 (14.4) | 2.40 (13.6) | 2.54 | 1.33 (7.8) |

Each row is copied for each `DISTINCT`, and every copy was hashed and compared on all four columns, three of them NULL. Grouping by all four before
copying helps only if the values are few, which the planner does not know, so it was not built. Instead a
[partial aggregate](../crates/operators/src/aggregate.rs) has **a table for each copy**, of only the keys that the copy shows. No plan changes. A batch goes to
the first table outside whose keys it has only NULLs, so a mistake about its copy could cost time, but not a row. By itself this took the
first three queries to 3.2, 3.9 and 10.2 s of CPU, in one run at a load of 80.

The rest of their gain, and that of the plain `GROUP BY`s, is from **numbering small ranges**. Keys that were all dictionaries were already
[looked up once for each combination](../crates/operators/src/encoded.rs) in a batch. An integer, a date or a narrow decimal now counts as a dictionary of its range.

## Later pages

| `SELECT *`, with `LIMIT 50 OFFSET 10000` | Before | After | Its worst run | DuckDB |
|---|---|---|---|---|
| `orders` by its key | 0.63 (3.5) | 0.11 (0.4) | 0.13 | 0.043 (0.1) |
| Descending | 0.83 (4.5) | 0.18 (0.7) | 0.21 | 0.19 (0.9) |
| With a filter | 0.82 (4.4) | 0.17 (0.7) | 0.18 | 0.052 (0.1) |
| By price, which is in no order | 0.77 (4.3) | 0.63 (3.5) | 0.66 | 0.40 (2.2) |
| `lineitem` by its key | 2.80 (17.4) | 0.21 (1.2) | 0.22 | 0.068 (0.2) |
| `orders`, with `OFFSET 500000` | 5.90 (38.5) | 0.64 (2.8) | 0.66 | 1.19 (6.8) |
| `LIMIT 5000`, above a filter that leaves fewer | 0.53 (3.1) | **0.61 (3.6)** | 0.62 | 0.55 (3.2) |

A [bound on the key](reading-few-rows.md) was sought only for a thousand rows, since more were thought to lie in every row group. That is not so if the table is
stored in the key's order. The bound is now also a filter, so it spares the sort even where it skips nothing, and it is sought for up to an eighth
of a table. The planner then expects few rows, and runs no sampling stage for a small page. The last line is the price: there is no bound, and the search for one is wasted. It has since been [mended](a-snappy-decoder.md#a-long-page-above-a-sparse-filter).

The search still reads the whole key column, which DuckDB does not. So the gap grows with the table, and one a few times the size of `lineitem` is likely to miss the limit.

## TPC-H

The 22 queries took 17.70 (97.5) before and 16.97 (93.4) after, and DuckDB 17.59 (96.8). **That is 4%, where the benchmarks' machine needs 7%.**
A share of samples is from one profile of each build.

| Change | Measured by | Before | After |
|---|---|---|---|
| A [`LIKE` of several pieces](../crates/operators/src/like.rs) finds each in turn. Arrow compiled a regular expression for each batch | Query 13 | 0.98 (5.5) | 0.71 (4.0) |
| An encoded column is expanded once for all of an aggregate's calls | Query 1 | 1.68 (9.5) | 1.54 (8.8) |
| A runtime filter fetches its words in a loop of their own | Its share of six queries | 8.3% | 6.8% |
| It prefetches them instead, which was kept | Its share of seven | 5.8% | 4.7% |
| A hash table that grows prefetches its slots | Its share of those seven | 2.7% | 1.7% |

## What failed

- **Not hashing keys while they ascend** was meant for query 18, which took 8.0 s of CPU with it and without. Hashing was still at the top of its profile.
  Probably the row groups, which several threads wrote, are not quite in order, and one step back ends the shortcut. It was taken out.
- **Batches of 2,048 rows**, to stay in the cache: 23.7 s of CPU against 22.2, in one run of four queries.

## What is left

- Snappy has about a quarter of all samples.
- A query's first stage waits for the checksums of local files, of up to 64 MiB for each table. `part` has 61 MiB, and eight queries read it. That wait was not timed by itself.
- Query 10 carries its customers' texts through three shuffles, and query 2 finds the least cost of every part. They take 1.5 and 1.7 times DuckDB's CPU.
