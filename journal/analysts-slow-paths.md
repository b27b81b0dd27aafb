# Analysts' queries that took slow paths

## The problem

A comparison with DuckDB over 218 queries, and the known issues, named forms that cost many times what they should. Most had become slow when an unsound rewrite was
taken out. Each was mended apart.

## What each change gains

CPU seconds of all processes, for a run with two workers: the range of three runs, by turns with the build before. The machine's load was 60 to 140 on 32 cores, so
we compare no wall times. The tables are TPC-DS at scale 1, 4 million lines of a web log in Parquet, and 3 million ids in JSON. Every answer was compared with
DuckDB 1.5.5's, whose time is of one run.

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| `a = b OR (a IS NULL AND b IS NULL)` is a key | 20,000 rows on each side | 0.66 to 0.72 | 0.13 to 0.14 | 0.02 |
| Joins whose NULLs are equal are reordered | 200,000 rows, with 200 values of that key | 11.6 to 13.8 | 0.29 to 0.37 | 0.06 |
| A cross join makes only the wanted pairs | 20,000 customers by 18,000 items, joined to sales | 22.7 to 23.7 | 0.23 to 0.28 | 11.6 |
| An `OR` of NULL tests splits both outer joins | 100,000 by 200,000 rows, with 200 keys | 3.7 to 4.2 | 0.21 to 0.25 | Not run: its answer came from a plainer query |
| A range join takes keys | A million rows and their rates: 200 keys of 365 periods | 5.5 to 5.8 | 1.3 to 1.6 | 5.1 |
| | 20 held rows for each key | 11.7 to 13.2 | 4.2 to 4.4 | 2.7 |
| | 2 for each key, which stays a hash join | 1.7 to 1.9 | 1.6 to 1.9 | 1.1 |
| What an `OR` implies for the keys passes an aggregate | TPC-DS 4 | 4.2 to 4.9 | 2.3 to 2.4 | 0.9 |
| A pattern is set up once | `regexp_extract` of a whole match | 2.0 to 2.3 | 0.69 to 0.82 | 1.4 |
| | `regexp_extract` of a group | 3.2 to 3.4 | 2.4 to 2.7 | 3.5 |
| | `regexp_replace` with a group | 4.0 to 4.5 | 2.9 to 3.3 | 2.4 |
| A `DISTINCT` shares its value with a cast of it | `count` and `sum` of one column | 2.9 to 3.1 | 0.62 to 0.73 | 1.3 |
| And with its filtered forms | Three counts of one column | 3.6 to 3.9 | 0.89 to 0.90 | 1.3 |
| No filter is among the keys of a `DISTINCT` | Three columns | 1.9 to 2.1 | 1.2 | 0.8 |
| | The same, beside four plain aggregates | 3.6 to 3.9 | 2.4 to 2.7 | 1.2 |
| | One, under a `ROLLUP` | 1.6 to 1.9 | 1.0 to 1.2 | 0.8 |
| One integer key takes the packed table | A million groups | 0.44 to 0.47 | 0.37 to 0.42 | 0.37 |
| | 200 groups | 0.13 to 0.14 | 0.13 to 0.14 | 0.05 |
| A `LIMIT` over a lookalike checks only the first rows | The first three ids | 2.1 to 2.4 | 1.0 to 1.1 | 0.36 |

All 99 queries of TPC-DS were run once before and after all but the range join. Only query 4 changed by over a quarter and 0.15 s.

The changes to `DISTINCT` and the packed table were timed in one build. So the two rows on shared values include what keys without filters gain.

## The choices

**Keys whose NULLs are equal.** Giving every such join an ordinary key, with 0 for NULL, would have let it move. But a million NULLs would then meet a million zeros, and the join
would lose its runtime filter. So the search for an order sees a copy with two ordinary keys, one of them `IS NULL`, and the copy is used only if it changes the joins.

**A cross join under a step that uses both sides.** Moving the step above the later join needs a rule for each kind of step, and is worse where the step is
selective. Joining the two sides through the *different keys* of the later table needs none, and gives no more pairs than before. It reads that table twice, so it
is chosen from estimates, in the stage planner. A range join is left alone.

**A range beside a key.** The planner cannot know how many rows a text key has, and one task may have the hot key where the others have none. So each task decides, from the equal
pairs in a sample of its held rows. The threshold of 16 rows for a key is a guess between the two last measurements of that join, and may be too high.

**Several `DISTINCT`s.** The first idea was to aggregate each apart, which reads the input once for each. The cause was nearer: each copy of a row had a boolean among its keys,
which the packed table does not take. A NULL in the value now does that job, and a real filter becomes a `bool_or` beside the value.

**The first rows by a lookalike.** Sorting by the values would be quickest, and would silently change the answer for versions. The alphabet's first rows are right exactly if they agree
with each reading's first rows, so only those are checked. That reads the input again, so it is done only over scans and filters.

## What is left

- Plain aggregates beside several `DISTINCT`s still keep a state for each different value, which is twice DuckDB's CPU.
- A whole sort of a lookalike is checked by a second sort: 4.2 s where declared text takes 2.2 (one run).
- `sum(x) OVER ()` shuffles all rows: 0.54 s where DuckDB takes 0.12 (one run). As an aggregate and a join it would add stages to the usual case, a few groups.
  Over a large scan it [now is one](everyday-queries.md).
