# TPC-DS 39, TPC-H's last gap, and a hundred fresh queries

## The problem

Query 39 of TPC-DS took 3.45 times as long as in DuckDB, where 3 is allowed, and TPC-H 1.21 times, where 1.15 is. We also wrote about a hundred
queries that the engine had not seen, over TPC-H's tables, Delta copies of them, and views. They are not in the repository.

## What each change gains

Seconds of wall time, and of all CPU in brackets. Each is the median of three runs on 16 one-slot workers, with the two builds and DuckDB 1.5.5 taking
turns, and every answer compared. The load on the 32 cores was 50 to 90, so the wall times are rough. TPC-H is at scale 10. Query 39 ran on a
made-up `inventory` of that scale's size and order. The first three changes were timed in one build, but only one bears on each query.

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| A file's pieces share the row groups that are left | TPC-DS 39 | 0.96 (3.0) | 0.60 (3.6) | 0.37 (2.1) |
| | The same, later | 0.66 (2.3) | 0.32 (2.4) | 0.21 (1.5) |
| A unit is parsed once, and months are counted directly | `date_diff` of two columns | 0.90 (11.5) | 0.37 (3.9) | 0.27 (2.3) |
| | `date_trunc('month', day)` | 0.32 (3.5) | 0.28 (2.2) | 0.19 (1.8) |
| Repeats are merged before a key is gathered | `string_agg(DISTINCT)` and `count(*)` of three groups | 1.19 (3.9) | 0.17 (1.4) | 0.11 (0.8) |
| A function of a date is computed once for each day | `last_day` | 0.37 (4.5) | 0.06 (0.3) | 0.02 (0.1) |
| | `dayname` and `monthname` | 0.37 (3.9) | 0.12 (1.1) | 0.06 (0.6) |
| | `date_diff` to a constant | 0.42 (4.0) | 0.13 (0.9) | 0.05 (0.4) |
| | `date_trunc('week', day)` | 0.60 (6.6) | 0.16 (1.0) | 0.27 (2.4) |
| | `day + 20 < other` | 0.34 (3.8) | 0.15 (0.9) | 0.13 (1.3) |
| A few rows skip row groups without a filter of their own | A join to three `VALUES` | 0.26 (3.4) | 0.05 (0.1) | 0.02 (0.1) |
| | To a table of 25 rows | 0.25 (3.4) | 0.04 (0.2) | 0.01 (0.04) |
| A `LIMIT` is estimated as a filter | A join to a top ten | 0.31 (3.7) | 0.11 (0.5) | 0.05 (0.3) |

TPC-H as a whole did not change: 66.5 s of CPU before and 66.7 after, with as many stages in each query.

## The choices

**Query 39.** We suspected `stddev` and the average of integers. But one task of 63 had 44% of the scan's CPU, since the two months lie side by
side. Dealing row groups round the pieces would lose the rows' order, and dividing them in the planner needs every footer there. Each piece now
applies the statistics to the whole file, and takes its share of what is left. Query 39 pays some CPU for that, since more tasks build tables.
A selective range over many files still leaves the tasks of the other files idle. At first the number of pieces in use was rounded up. That
halved a lone row group, and neither half then found its page index worth a request.

**Dates.** Mending the functions one by one gained a third on `date_trunc`, and the next batch of queries showed four more. Treating each batch's
days as a dictionary could gain at most 3.4 times, with 2,400 days in 8,192 rows. So the [table of days](../crates/operators/src/by_day.rs)
lasts as long as its task. It is made only for fewer days than the batch has rows, so dates that span over 22 years, or include 9999-12-31, gain nothing.

**A list beside totals.** Grouping by the values in a shuffle of its own, as `count(DISTINCT)` does, would add a stage where groups are many. Each task
merges only its own repeats. Sketches are left out, since one for each value could outgrow the rows.

**Few keys.** A Bloom filter for every small side would test each row of a star's facts for nothing. So such a side gives only its list of keys,
and only if the other side is stored by that column, over a range of a hundred values for each key.

## What failed: TPC-H

Of all samples, Snappy has 27%, copying and clearing memory 14%, and the test of runtime filters 4%. Decimal arithmetic has 16% of query 1.
We rewrote those last two loops to keep their state in registers. Five queries seemed 3 to 6% cheaper, but a later run of all 22 showed nothing, and the test had
6.8% of three queries' samples before and 6.6% after. Both were taken out.

A `SELECT 1` takes 25 ms, of which the client's start is 9, and a query's first stage is planned some 15 to 35 ms after it is submitted. Over 22 queries
that is about a second, and the limit is missed by 0.4 s. **So TPC-H still misses it.**

## What is left

These are from one or two runs.

- Four `count(DISTINCT)` of columns with few values: 0.59 (7.7) against 0.17 (0.8). Grouping by all four before the rows are copied would
  help here, and only add work where values are many. Nothing tells the planner which it is.
- `ORDER BY id LIMIT 50 OFFSET 10000`: 0.25 (1.2) against 0.04 (0.1). A bound on the key is sought only for the first thousand rows.
- A median, a `mode`, and a cast of decimals to text and back take about four times DuckDB's CPU.
- Over 20 keys skip row groups only by their least and greatest.
