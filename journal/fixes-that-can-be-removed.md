# Fixes to DataFusion that can be removed again

**The problem.** Fixes for DataFusion's bugs were mixed with our own choices of meaning, in `rewrite/` and `syntax/`, under
names such as `lost_nulls`. Nothing would have said when one was no longer needed, or that a rule which we wrap had been
renamed.

**Now** each bug has a file in `crates/sql/src/fixes`, with a test that holds two answers: DataFusion's wrong one and ours. We
first meant to assert only that DataFusion's differs. But a typing error in the query would then pass for the bug for
ever.

At first there was a second folder for bugs in functions, because workers run those and must not depend on the planner
of SQL. One crate for all fixes would have had to hold half of the SQL crate's helpers too. But most fixes already put a
small function of ours into the plan, so four of those six now work that way, or only while planning. The other two
replace an aggregate: their files hold the description and the test, and name the code that workers run.
[Upgrading](../docs/upgrading-datafusion.md) says what to do when a test fails.

**Corners of DuckDB's that we no longer imitate.** None may become a wrong answer, so each is refused, or now has an
answer that another engine gives too.

| Corner | Now |
|---|---|
| `GROUP BY`, `DISTINCT`, `greatest`, `least` and `nullif` of intervals | Refused. Comparing and sorting stay, and so does all of this for a difference of timestamps |
| `SIMILAR TO`, for the patterns that have one reading | Refused |
| A `RANGE` offset finer than its key, or a bare number over dates | Refused |
| `SELECT DISTINCT ... ORDER BY` something else, by its least value | Refused, as in PostgreSQL |
| `upper('ß')` as one letter | `SS`, as Unicode says |
| A double as the text `1e+20` | `1e20` |
| `1e-9` asks for a double | It is a constant like `0.000000001`. A product of several may overflow, which is an error |

We looked at more, and kept them because dropping them leaves a silent surprise in everyday SQL: casts that round,
quotients and averages of decimals, exact `price * 0.07`, `score = 0.1` of a `FLOAT`, `'12.0'` as an integer, and the letters
of `strftime`. So the product hardly shrank. The commits that moved the fixes and dropped these corners removed 25
lines of code on balance, since a file for each bug has its own imports, and the table of rules is new.

A second pass over the corners found none that could go without a silent difference, or without refusing a form that
analysts use, such as `ROLLUP (1, 2)`, `ORDER BY ALL` or `LIKE ... ESCAPE`. The few obscure ones that are left take 5 to 50
lines each. It found general mechanisms instead, worth some 230 lines. Most fixes edit one expression, and now need no
more than that function. Checked arithmetic and the casts that name their columns became ordinary simple functions. And the
sum of a single group has one width, 256 bits, in place of seven.

**JSON.** We meant to use `datafusion-functions-json`. Version 0.55.6 needs `jiter` 0.17, the JSON reader needs 0.21, and
Cargo refuses both in one build, because each names another `pyo3` as an optional dependency. Two functions on our own
`jiter` are some 80 lines, and take the paths that DuckDB and Spark take, which that library does not. We did not try
`datafusion-spark`: the few functions that we wanted from it are a line of template each, or differ on purpose.
