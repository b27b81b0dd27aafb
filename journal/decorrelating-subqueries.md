# We turn subqueries into joins ourselves

**The problem.** DataFusion has four rules that turn subqueries into joins. By f2a942f we had five files around them, of
711 lines, that prepared their input, finished what they left, and refused what they would get wrong. Then two more wrong
answers were reported: `x >= ALL (SELECT x FROM t)`, and a `HAVING` in a correlated total. We patched those too (52e0bf1),
and ran the new [oracles](oracles.md). Of 1,800 queries, 260 were refused, and 48 more failed with errors such as "there is
no column named w.__key_1". Patches had not converged, because the cause remained. The rules move a condition by the
*names* of its columns, and past operators whose results depend on it.

| | Lines of code and comment | Of 1,800 random queries: refused | Failed |
|---|---|---|---|
| DataFusion's rules and our patches (52e0bf1) | 737 | 260 | 48 |
| Our own, as first written (8fc016c) | 720 | 75 | 10 |

The grammar changed a little between the two runs, and the second has queries that reach two levels out. The ten
failures were one bug, in the name of a mark column, and are mended.

**How it works** is at the top of `crates/sql/src/subqueries/decorrelate.rs`. Conditions are lifted under fresh names,
and anything that an equality cannot express is joined with the distinct outer values, as Neumann and Kemper describe.
Always joining with those values would have been shorter. We did not build that, since it reads the outer rows twice even
for TPC-H 2, 17 and 20, where an equality needs no such thing.

**What it costs.** We ran the 121 TPC-H and TPC-DS queries at scale 0.1 on both builds. All but one have the same number
of stages, and read the same rows to within 3%. TPC-DS 41 has six stages for four. Its equality is inside both branches of
an OR, and the simplifier used to factor that out first.

**Types.** Whether `u.k = t.k` can become a key depends on the casts that coercion adds: the texts `7` and `07` are two
groups, and one number. So plans are coerced, then decorrelated, then coerced again. That left one trap, which the oracles
found within 20,000 cases. Coercion gives each branch of a union the union's column names in its schema, but not in its
expressions, so a filter on `k` was pushed to another table's `k`.

**Outer rows that may differ when read again**, as those of a `LIMIT` with ties may, were refused at first, and made four
fifths of the refusals. But "the top ten, and for each a `LATERAL` count" had worked before. Such rows are now optimized
apart and stored once, as a `WITH` query that calls `random()` is.

**Still refused:** a subquery in the condition of an outer join, the outer row under `ROLLUP` or `DISTINCT ON`, and outer
rows that may differ and also depend on a query further out.
