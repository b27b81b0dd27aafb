# Oracles that need no other engine

**The problem.** Outside suites found seven wrong answers at f2a942f that five hunts by hand and a fuzzer had missed. Most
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

A run of 200,000 cases is under way.

## What they cannot see

- Mistakes of the parser and the SQL planner, and of scalar functions, which both sides share.
- Casts and functions whose meaning we have changed. Only the second and third oracles use those.
- Window frames other than the default, recursion, `USING`, percentiles, Delta's log, and faults. The grammar has none.
  The fuzzer and the dialect tests cover them against DuckDB.
