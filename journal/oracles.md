# Oracles that need no other engine

**The problem.** Outside suites found seven wrong answers at f2a942f that five hunts with written-out queries and a fuzzer had missed. Most
came from DataFusion's optimizer, so the planner's tests, which compare with DataFusion, could not see them. The fuzzer
compares with DuckDB, but it takes a cluster and a tenth of a second for a case, and its queries are made to split hot
keys, not to confuse an optimizer.

**What we built** is in `crates/planner/src/tests/oracles`, and runs the real planner and operators in one process.

| Oracle | Asks | And compares it with |
|---|---|---|
| Unoptimized | A query of up to three levels, a third of the time in tasks of a few rows | An interpreter of the plan as written. Half the queries have a total order, which is compared too |
| Pruning | A condition with casts and functions, over Parquet with row groups of three rows | The same rows as CSV |
| Partitioning | The rows for which a condition is true, false and NULL | All rows |

Two choices mattered.

- **The unoptimized plan cannot simply be run.** Nothing in DataFusion runs a correlated subquery until the optimizer has
  made a join of it, and that is where the bugs were. So a switch that turns the rules off would not have done. The
  interpreter is some 300 lines of nested loops. It takes one row at a time, and so also shares no vectorized code.
- **A column's name decides its type**, and there are eleven names for columns and four for tables. Names then shadow each
  other in nearly every query, and the query is still well typed whichever column wins.

A case takes about 25 ms of CPU. The profile is flat: the largest item is `malloc`, at 4%.

## On the old code

We added the oracles of f0329ae and `unoptimized_plan`, 7 lines, to f2a942f. In 3,000 cases of the first oracle, 78 answers
were wrong, 95 queries failed for no good reason and 450 were refused. In 1,500 of the second, 3 were wrong.

| Bug | Oracle and seed | What it found |
|---|---|---|
| Pruning through a cast that does not keep order | Pruning, 178 | `ts::TIME <= '08:00'` loses rows. So does `x::BOOLEAN` (1359) |
| `ALL` takes the outer column for an inner one | Unoptimized, 2188 | `f = ALL (SELECT a.f FROM u t ...)` under an outer `t` |
| Equal projections are applied once | Unoptimized, 1195 and 170 | `SELECT x AS y, x + 2 AS x` over itself |
| A correlated total loses its `HAVING` | Unoptimized, 1764 | `(SELECT min(f) ... HAVING count(...) + 1 = 1)` |

They also reported many orders of structs and lists that hold a NULL. We do not count those, since the mend changed
where such a NULL belongs, and the interpreter has the new order. We did not see the hidden field of a NULL struct in
these cases. `* REPLACE` they cannot find: the interpreter starts from the same SQL planner.

## On fresh seeds

Half of these cases are of the first oracle, four tenths of the second and a tenth of the third. A case is two to four
queries. The code had [our own decorrelation](decorrelating-subqueries.md) by then.

| Code | Seeds from | Cases | Agreed, with rows | With none | Refused | No reference | **Wrong** | **Failed** |
|---|---|---|---|---|---|---|---|---|
| 7e6f2bc | 1,000,000 | 100,000 | 71,580 | 25,324 | 2,455 | 635 | **4** | **2** |
| 1f801cf | 2,000,000 | 66,900 | 47,829 | 17,031 | 1,536 | 504 | 0 | 0 |
| ecfaeb3 | 4,000,000 | 60,000 | 43,036 | 15,991 | 553 | 420 | 0 | 0 |

"Refused" is an error that the query deserves or that the guide lists. A case has no reference if the other side fails,
mostly because a subquery gives several rows. The grammar gained `min` and `max` of structs after the first run, so its
seeds give other queries now. All findings came from the first oracle. With those of some 25,000 trial cases before:

| Finding | Whose | Now |
|---|---|---|
| `JOIN u ON 3 = u.y WHERE u.y = 3` has no rows. It had none at f2a942f either | DataFusion takes `3 = y` and `y = 3` for a contradiction | Our own pushdown, `rules/filters.rs` |
| `HAVING max(k) > 2` means the alias `k`, over a subquery without a name | DataFusion's SQL planner. The grammar met it as an error on both sides | `fixes/unnamed_subqueries.rs` |
| `coalesce((SELECT {...} FROM nothing), x)` is NULL | Our fix for empty subqueries missed a column that becomes a constant later | `fixes/empty_scalar_subqueries.rs` |
| `first_value(x ORDER BY a_struct)` places an inner NULL by how rows meet (two of the four) | DataFusion's accumulators | `fixes/nested_sort_keys.rs` |
| A filter over a correlated `UNION` goes to another table's column | Our decorrelation | Mended |
| "Schema contains qualified field name" for fields of structs (both failures) | DataFusion's two rules that move fields towards scans | Switched off |
| A mark column loses its table's name; a `LATERAL` inside a subquery is taken for a correlation | Our decorrelation | Mended |

The second and third oracles found nothing in 113,400 cases. As a check on the interpreter, and on the SQL planner that it
shares, we also gave 3,816 of the grammar's queries to DuckDB, once. It refused 134 and we 16, and the rest agreed.

## What they cannot see

- Mistakes of the parser and the SQL planner, and of scalar functions, which both sides share.
- Casts and functions whose meaning we have changed. Only the second and third oracles use those.
- Window frames other than the default, recursion, `USING`, percentiles, Delta's log, and faults. The grammar has none.
  The fuzzer and the dialect tests cover them against DuckDB.
