# A web log, and an analyst's everyday queries

## The problem

TPC-H and TPC-DS have few texts and no recursion, and the engine was tuned on them. So we wrote 41 queries that it had not seen
(`benchmarks/run web_logs everyday`). At b8d2858c seven of them took three times DuckDB's CPU or more.

## What each change gains

CPU seconds of the cluster, without its client: the range of three runs, on four workers and 4 million lines. Each build took turns with DuckDB 1.5.5,
whose median is given, but the two builds ran apart. The load on the 32 cores was about 25 before and 175 after, which made DuckDB's own CPU up to 60% higher.
So the gains err on the low side, and we compare no wall times. Only one of the changes bears on each of these queries.

| Change | Query | Before | After | DuckDB before, after |
|---|---|---|---|---|
| Small rounds share a task | Counting to 100 | 0.26 to 0.35 | 0.02 to 0.03 | 0.01, 0.01 |
| | The 13 ancestors of a page, with `UNION` | 0.29 to 0.34 | 0.06 to 0.09 | 0.05, 0.08 |
| | A tree of 200,000 pages | 0.24 to 0.26 | 0.11 to 0.15 | 0.15, 0.17 |
| The totals of few keys are joined | `sum(x) OVER ()` | 0.64 to 0.69 | 0.27 to 0.30 | 0.13, 0.16 |
| | `avg(x) OVER (PARTITION BY country)` | 1.02 to 1.20 | 0.56 to 0.59 | 0.24, 0.25 |
| Empty text is tested by its length | `phrase <> ''` | 0.18 to 0.20 | 0.09 to 0.12 | 0.05, 0.06 |
| A text that is made of a dictionary stays one | Grouping by a pattern's match in 200 agents | 0.23 to 0.26 | 0.14 to 0.17 | 0.04, 0.05 |
| `strftime` formats each day once | Revenue by topic and day | 2.07 to 2.32 | 1.05 to 1.07 | 1.21, 1.30 |
| A group keeps only the place of its first row. These two builds ran at the same time | `arg_min` for 400,000 visitors | 2.57 to 2.78 | 1.38 to 1.61 | 0.98, 0.95 |

## The choices

**A recursion.** Unrolling several rounds into one stage needs no new operator, but a task is a tree, and each round's rows go two ways: out, and to the next
round. Running rounds in the planner would put users' rows in the coordinator. So [an operator](../crates/operators/src/recursion.rs) loops in one task. It stops between rounds once
it has a small task's worth of rows, and marks the last round's, from which the planner goes on as before. The mark reaches the planner as a value,
so a rerun that differs still has the job planned again. Each round hashes its own few rows, and streams the joined table past them. That works for every kind of join, but
costs a pass over the table. At first the task counted only the values that it held, and a test with 1,500 columns ran it out of memory. It now keeps a tight
copy of each round, and counts each array too.

**A window over whole keys.** We first meant to rewrite all of them, as medians are. By hand, the window and the join took 1.16 and 0.38 s with 150 keys, 0.75 and 0.59 with
200,000, 0.85 and 0.91 with 400,000, and 1.00 and 1.67 with a key for each row. Nothing tells how many values a text has, so a sampling stage counts them. The input is read twice, and
so must be a plain scan of a columnar table. The usual window, over a few groups, keeps its plan.

**Empty text.** The earlier profile had 70% of such a filter in `memcmp`, comparing no bytes. An empty constant has no memory behind its address, and we believe, but did not
check, that the processor's masked load of it is what costs.

## What is left

- A round with an aggregate, a `DISTINCT`, a `LIMIT` or a table over the broadcast limit is still a stage or more.
- A window over a filter, a join or a text file still shuffles its rows.
- A dictionary with more values than a batch has rows is expanded before any filter: "top phrases" takes twice DuckDB's CPU.
- An average of integers casts each to a decimal, with a check that cannot fail. That is about a quarter of "profile", which takes 1.9 times DuckDB's CPU.
- Exact percentiles take 2.2 times, and plain aggregates beside two `DISTINCT`s 1.7.
- `ON a = b OR c = d` tries every pair. So does DuckDB, which takes longer.
