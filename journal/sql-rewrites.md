# What is rewritten before DataFusion's plan is used

This page is as of f2a942f. Since then [subqueries](decorrelating-subqueries.md) have been redone, and the files have been
[moved, and some corners dropped](fixes-that-can-be-removed.md). Names are now [bound before planning](bugs/names-bound-to-the-wrong-table.md).

**Wrong answers.** We knew of EXCEPT ALL, INTERSECT ALL and NOT IN. Reading the optimizer's source for those turned up
more, each confirmed with DataFusion 55.0 against DuckDB on the tables of `crates/sql/src/rewrite/tests.rs`:

| Query | DataFusion | DuckDB |
|---|---|---|
| Rows of a null-safe inner join under a plain one | 8 | 10 |
| Rows of a plain inner join under a null-safe one | 12 | 10 |
| Rows where `EXISTS (SELECT max(y) ... correlated)` | 5 | 8 |
| Rows where `0 IN (SELECT count(*) ... correlated)` | 0 | 3 |
| `(SELECT 1 FROM u WHERE y > 9) IS NULL`, with no such row | false | true |
| `sum(12 / (x - 1)) FILTER (WHERE x > 1)` by group | divides by zero | four rows |

We met the fifth through our own mistake: the first rewrite of an uncorrelated EXISTS was `(SELECT true ... LIMIT 1) IS
NOT NULL`, which the optimizer folded to TRUE. Each now has a rewrite and a test.

**What the suites found next.** The first runs of TPC-DS, of the fuzzer, and of over a hundred awkward queries written
one by one, all against DuckDB:

| Symptom | Cause | Now |
|---|---|---|
| `sum` of no rows was 0, and `avg` panicked; later the same in window frames, in two fuzzer cases | DataFusion's grouped accumulators assume that every group has a value until they see a NULL or a filter | Ours see a filter first |
| `max` of -inf was -1.8e308, and NaN won or lost by row order | Its grouped `min` and `max` of floats | Replaced |
| `a IS DISTINCT FROM b AND c` meant `a IS DISTINCT FROM (b AND c)` | The parser | The tree is rotated. Brackets around `b` would not stop the parser |
| `k` of `FULL JOIN ... USING (k)` was the left side's | The SQL planner | Written out with ON and `coalesce` |
| Wrong rows from correlated subqueries with OFFSET, a window or an outer join | The condition is lifted past them | Refused |
| A grand total survived a false condition on a scalar subquery | The filter is pushed below it | Kept above |
| `NOT (x IN (...) AND x IN (...))` kept NULLs | The lists are intersected | No two are merged: see below |
| `sum(v)` beside `sum(v::double)` was a duplicate name | Names leave out casts and brackets | Such arguments are named in full |
| `CAST(price AS INT) = 1` missed 1.25 | The cast is moved to the constant, by the optimizer and again by pruning | Casts that drop digits, and TRY_CAST, are sealed in a function |
| `later - earlier > INTERVAL '1' DAY` was never true | Intervals are compared field by field | They go by length |
| `date + INTERVAL '1' HOUR` was the same date | The result is a date | A timestamp, unless the interval is a literal without hours |
| `lag(v, k)` failed in a worker, and `lag(v, NULL)` was `v` | The offset is read once, and NULL as 0 | Refused, like a default that is not constant |

The fuzzer's first design killed a worker a few times a second. On a loaded machine a worker then lived for less time
than a job took, and one job of 300 tasks needed 52 s. It now kills at most four workers in a case. Of 2,100 further cases
on fresh seeds one differed, and there DuckDB was wrong (`mark_join`, seed 1038: `NULL <> 'a'` satisfied an EXISTS), so
the reference now runs without the optimizer rule at fault.

**Everyday SQL.** We then ran some 750 short queries, written as an analyst would, and 30 sets of awkward files, on
both engines. The rule that came of it: where DataFusion differs from both DuckDB and PostgreSQL, it is mended; where
those two disagree, as on `7 / 2` and on NULLs under DESC, it stays, and `docs/sql.md` says so. The worst:

| Symptom | Now |
|---|---|
| `TABLESAMPLE` and `WITH ROLLUP` were ignored, and `FROM t` alone had no columns | The first two are refused |
| `k ^ 2` was XOR | A power. `xor` is a function, which the simplifier cannot fold wrongly |
| `AT TIME ZONE` only labelled the instant, and `extract(hour FROM later - earlier)` could be 730 | As in both |
| Casts to integers, quotients of decimals and their averages were cut off | Casts round, and the others are doubles |
| `TIMESTAMP` ended in 2262, so `'9999-12-31'` was an error | It counts microseconds |
| A column of seconds equalled a constant with half a second more | The cast is sealed, beside such a constant only |
| A CSV file with bare carriage returns had no rows | An error |

Making intervals canonical, as floats are, would have been shorter, but `max` would then turn 40 days into a month and
10 days, which is another date when added to one. So lengths are compared, and a group shows one of its own values.
Guarding each rule that copies an expression against `random()` has no end, and DuckDB itself draws twice for `IN` and
`coalesce`. Each draw becomes a column before the optimizer runs. For the average of decimals we add their digits as
doubles, which is exact up to 2^53 and needs no accumulator of ours.

**A `WITH` query that is used twice.** DataFusion copies it, and fits each copy to its use. With `random()`, the halves
`r < 0.5` and `r >= 0.5` of 400 rows came to 396 and to 408. A top ten with ties, read once with fewer columns, had
eleven members. Storing every such query whole would keep filters and sieves out of those that have only one answer. So
only one that draws, or chooses among ties as `LIMIT` and `row_number` do, is optimized alone and stored. So is such an
input of `count(DISTINCT x) OVER (...)`, which is read twice: over `ntile` with ties, 308 rows of 400 came through. The
opposite was wrong too: two samples written alike became one stage, and so one sample. Each draw now carries a label.

Those labels were first given after planning, which was too late. Two subqueries that were the same down to their alias,
or two uses of a view, looked like one `WITH` query used twice, and 300 rows had 150 different numbers. Now the syntax
tree is labelled, each time a statement is planned. `VALUES (random())` was drawn by the coordinator, unseeded, and gave
0.3245... in two jobs running. It is now a union of projections.

**Intervals with parts of both signs.** A review saw 267 groups against DuckDB's 284. With hours from -20 to 99 added to
days from -2 to 5 we have 263 groups and DuckDB 1.5.5 has 339, while both count 263 values of `days * 24 + hours`. With
no negative part the counts agree. To DuckDB, `INTERVAL '1 day' - INTERVAL '1 hour' = INTERVAL '23 hours'` is false,
though it gives them one `epoch`. We keep to lengths, and the guide says so.

**A third hunt,** of some 700 queries aimed at what DataFusion's source takes for granted, found these:

| Symptom | Cause | Now |
|---|---|---|
| `*` over `z LEFT JOIN a USING (id)` had NULL ids | It shows the column of the table whose name sorts first | USING is written out with ON |
| `OVER (w ORDER BY id)` lost the partitions of `w` | The name is ignored | Named windows are written out |
| DISTINCT over an unnested GROUP BY kept 18 rows of 9; other groups and orders were wrong too | Keys count as unique even after an unnest or a cast | No key counts as unique |
| `(SELECT count(*) ... WHERE u.ts::DATE = t.dt)` made 549 rows of 150 | It groups by `ts` | The expression is made a column first |
| `sum(v)::TEXT ... ORDER BY sum(v)` sorted the text | Names leave out casts | The item gets another name |
| Lateral subqueries with a window, DISTINCT or HAVING; a total inside a total | The condition is lifted past them | Refused |
| `x > ALL (SELECT max(y) ... correlated)` was true without a match | A total's row was lost | A comparison with the value |
| A RANGE frame of 12 hours over dates was one of no days | Offsets take the key's type | The key is made finer |
| A decimal could differ from the double that it had been cast to | The double became a decimal of 15 places | Unless it is a constant, they are compared as doubles |
| `WHERE a.g = b.g` over a null-safe outer join matched NULLs: 159 rows for 116 | It became one more null-safe key | The keys are a condition meanwhile |
| A subquery over `a` and `b` that matched on `b.k` used `a.k` | Lifted columns are found by their bare names | They are renamed first |
| `LIMIT 3` over a sorted `WITH` query gave any three rows | The inner ORDER BY is dropped, as the standard allows | Kept where it shows |
| `1_000` was 1; `12345678901234567.89` lost digits; `SIMILAR TO` matched anywhere | The parser and the SQL planner | Mended, mended, refused |

We did not try to keep the unique keys that are true. They come back whenever a schema is worked out again, which our
first attempt set off itself, by reporting their removal as a change.

**A fourth hunt** ran over a thousand queries written one by one, and 6,700 from three generators: nested joins, groups and
subqueries; typed expressions; and USING with clashing names. The generators found only the first two rows here. The
rest came of asking what a function or a clause takes for granted.

| Symptom | Cause | Now |
|---|---|---|
| `x IN (2, CASE ...)` kept 30 rows for 12 | The list is tried on no rows, where a CASE looks constant | An item is sealed |
| `n IS NULL` was false where `n` was `(SELECT 2 FROM empty)` a level down | Our mend came after the schemas were worked out | It comes before coercion |
| `CASE WHEN b THEN round(d, 0) ELSE d END` rounded both branches, and `round(d, 1) = d` failed | The type of `round` changes when the cast of its digits is folded | Nothing is left to fold, or the type is pinned |
| `corr` by group of values near 1e9 was 0, not 0.035 | Sums of squares | The accumulator that keeps means |
| `RANGE 3 PRECEDING` over dates held 34 rows for 2 | The number is not read as days | The key becomes a number |
| `SELECT 'all', count(*) ... GROUP BY ALL` had no row for no input | The constant is a key | The keys are spelled out |
| `length` of a list was that of its text | Coercion | Its items are counted |
| `any_value(x ORDER BY y)`, `POSITIONAL JOIN`, and an aggregate of only outer columns | Ignored or misread | Mended, refused, refused |

**A fifth hunt** took everyday reports: some 340 written-out queries, and 1,000 generated ones with joins, stacked windows,
grouping sets and mixed Parquet types, under forced splits or on workers of 128 MiB. No answer was wrong for being split
or spilled. These were wrong everywhere:

| Symptom | Cause | Now |
|---|---|---|
| `round(items * 1.005, 2)` and `round(price * (1 + 0.05), 2)` were a cent short; so was `CASE ... THEN 0 ELSE price END * 0.15` | Only a bare constant beside a decimal was exact | So is a sum, product or CASE of constants, and one with a fraction beside an integer |
| `score = 0.1` found no FLOAT | The column was widened | The constant is narrowed |
| `upper('ß')` was `SS`, and `lower` gave a final sigma | Rust's full case mapping | One letter for one |

`items * 1.0` stays a double: it is exact as one, and is written to get one. `SIMILAR TO` is accepted only where DuckDB
and the standard agree, since either reading of `%` would be a wrong answer to somebody.

An independent check then ran about 200 queries on the builds before and after those changes. `items * 0.5` had become a decimal,
and so met faults that only decimal columns had met:

| Symptom | Cause | Now |
|---|---|---|
| A decimal `UNION` a double turned 1e-20 into 0, and failed on 1e30 | The branches were widened, but the union kept the type of its first | It is widened too |
| `coalesce(items * 0.5, 0.0)` times another such overflowed at 1e8 | `0.0` got 15 places | It gets those that it needs |
| Products of `items * 1e-10` overflowed | It was taken for a decimal | A double, as in DuckDB |
| `items * 0.5 < exp(60)` failed, and so did infinity and NaN | Every constant was cast to a decimal | Only one that is written as such |
| `x = 0.7` missed a double, in a `UNION` or `CASE` whose first branch was a FLOAT, or in `x IN (a_float, 0.7)` | The constant was narrowed if any type seemed a FLOAT before coercion | Only if no coerced type is a double |

Three errors were left, and have since been mended, that the old build did not have: a product of three such `coalesce`s, which is typed before the
rewrite; a large product of two `CASE`s that begin with `0.0`; and `list_contains([0.5], items * 0.5)`.

That review also found a wrong answer: `quantile_cont(x, 0.25 ORDER BY y)` gave the percentile of `y`, since DataFusion drops
the first argument unread. It is now refused, as is `[a&&b]` in `SIMILAR TO`, which our library takes for an intersection.

**USING, and names in ORDER BY.** USING was first written out without knowing any table's columns. That had to refuse
NATURAL, brackets and `* EXCLUDE`, and could not tell an alias from an input column in ORDER BY. The SQL planner's hook
for tables has schemas, but a schema cannot hold `k` beside `a.k`, and planning a FROM first to learn its columns would
double the work at each level of nesting. Names alone are enough, and `syntax/columns.rs` finds them in one walk. It is
more code than before, but DataFusion no longer sees USING at all. We built only this one.

**NOT IN.** A null-aware anti join shares a flag between all partitions. The stage planner could have carried that flag
between machines, but that would mend only an uncorrelated NOT IN at the top of a WHERE. Splitting every IN into
"matched" and "unknown" mends it under OR, in projections and when correlated, and leaves only joins that split
already. It reads the subquery twice, or three times if it is correlated.

**IN lists.** We first put `CASE WHEN x IS NOT NULL` around two lists that were written side by side. That missed the
lists which the simplifier builds from equalities or which meet when filters are merged, and it did nothing for lists
that hold a NULL or a column: `x IN (a, b, ...) AND x IN (c, d, ...)` was FALSE. The rules cannot be switched off one by
one, so each test under an AND or an OR is wrapped in an opaque function while the simplifier runs. The price is that
it no longer sees that two different tests contradict each other.

**Percentiles** become positions from a window, then `max ... FILTER`. A special operator that finds the piece with the
wanted rank would move fewer rows, but windows must split anyway, and this way one mechanism serves DISTINCT, FILTER
and grouping sets too. The types are DataFusion's. The values differ from it in one way, on purpose: it truncates the
interpolation's weight to six decimals, and we, like DuckDB, do not.

**Floats.** DataFusion 55.3 equates the two zeros in most places, but tells NaNs apart by their sign, and on x86
`inf - inf` is the negative one, which sorts below every number. Making each float canonical where it is compared is one
rule for joins, groups, sorts, windows and filters.

**Join order needs nothing.** Of the 121 TPC-H and TPC-DS plans, six keep a join without keys (TPC-DS 23, 28, 61, 77, 88
and 90), and each of those queries asks for one. With the pinning of their tables, none took over 60 ms to prepare, and
`SELECT 1` took 0.9 ms (at 751cfa2).
