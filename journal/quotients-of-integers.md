# Quotients of integers, and other SQL with two readings

**The problem.** `7 / 2` is 3 here, as in PostgreSQL, and 3.5 in Spark and DuckDB. A note warned of ratios. Porting dbt's jaffle-shop
showed what that is worth: `(cents / 100)::numeric(16, 2)` got no note, and the tax came to 12,790.00 instead of 33,981.37. Nor does
anybody read the notes of a scheduled job or a BI tool. The SQL layer had two more notes, for `list[0]` and `dayofweek`. The stage planner has none.

| Option | Why not, or why |
|---|---|
| Make `/` give a double | It silently changes every bucket, such as `id / 1000`, of a released job |
| Give the fraction only under a cast | 19.00 silently becomes 19.99, where PostgreSQL keeps 19.00, and a subquery would change the answer |
| Refuse every ratio before the job starts | It also refuses quotients that are always exact, on which all systems agree |
| Fail a ratio, such as `x / y`, at its first remainder | Built, and taken out. It fails just where systems disagree, and left the 121 TPC queries alone. But it breaks jobs that rely on the documented integer, and does so on some night's data |
| Refuse a quotient that is used as a fraction | Chosen for 0.1.0, and taken out. It grew to 390 lines of guesses and still let `share * 100.0` be 0.0, since a share and a count of hours [have the same plan](bugs/a-share-from-a-with-query-is-zero.md) |
| **Give the fraction under `dialect=2`, and refuse every such quotient without it** | Chosen. No answer changes unseen. An error alone would not do, since nobody can edit the SQL of a dbt package or a BI tool. None of the 121 TPC queries has such a quotient |

[The guide](../docs/sql.md#dividing-integers) has the rule.

`floor(x / y)` is how Spark's users ask for a whole number, so it must not fail. But it was also wrong: `floor(-7 / 4)` gave -1. Dividing
doubles would round ids above 2^53, so it has a kernel of its own.

A wrong guess: the check looked like a pass of its own. Before coercion a `CASE` has the type of its first branch, so
`CASE ... THEN 0 ELSE price END / 100` passes for integers. After it, a written cast cannot be told from the implied one in
`x / 100 + rate`. So coercion calls it.

## Whose dialect

A dialect belongs to a text, and not to the job that reads it. A stored view or function has its author's as a mark, and one without a mark keeps the old rules. The `--catalog`
file has the coordinator's default: to follow each job would let an analyst's option turn an admin's buckets into fractions. A Delta table's constraints have no mark, and may not divide.

A view that was stored without the option is marked `unchosen`, and not `2`. Its quotient of doubles may later become one of integers, and must then be refused.

A function is pasted into its caller's syntax, so its `/` becomes an operator of its own there. Planning puts a call around the divisor, and coercion, which first knows the types, takes it off.
The catalog gets format 2 only with its first mark, so until then a warehouse can go back to 0.1.0.

## The others

- `list[0]` is always NULL, so it is refused. `list[1]` still differs from Spark's, and no rule could know.
- `dayofweek` gives DuckDB's answer, and Spark's is one more. Refusing it would break `dayofweek(d) + 1`, which our own guide advised. So it is dialect,
  like `log`, and has no note. Taking Spark's numbers would silently move every job that followed that advice, and every query from DuckDB or PostgreSQL.
  But Spark's commonest use, `IN (1, 7)` for the weekend, names a day that does not exist here, so it is refused as `list[0]` is.
- `sha256` gives bytes, which equalled no hexadecimal text. Giving text, as DuckDB does, would silently double the digits of
  `encode(sha256(x), 'hex')`, which our own hint advises. Refusing all bytes beside text would break Parquet files that store text without
  saying so. So the two meet as text, which such files pass and a hash fails. `TRY_CAST` of bytes to text fails likewise: it made NULL of every
  hash, and gives no NULL in DuckDB.
- `COPY ... TO t` is refused if `t` is declared elsewhere. Writing that table would be kinder, but a job's commit is looked up from the
  script alone, and a catalog can change in between.

## The attempt to break it

About 160 probes of this and its neighbours found that an implied cast hid a quotient, so that `round(coalesce(x / nullif(y, 0), 0.0), 2)` was 3.0 for 7 / 2,
and that `power(8, 1 / 3)` was 1. Both are refused now. A quotient beside `0.0` in a `coalesce`, under a `median` or a `lag`, or compared with a fraction that is no plain
constant, stayed whole until [the check went by types](bugs/quotients-passed-as-fractions.md). The sound `3600 / 60 * 1.5` was refused too, until quotients that constants make exact were let through.

## Spark's hints

They had been written from memory. Run against Spark 4.3.0, `from_utc_timestamp`, `size` and `months_between` were not alone: a hint also has to
match NULL's place in `sort_array`, the empty list of `collect_list`, a descending `sequence`, the length in `slice`, a negative divisor
in `pmod` and the fraction of `try_divide`. Three of the rewritten hints were still wrong at the first try: in the hour that clocks show twice, before 1970, and for
parts of a second. So each hint is now plain SQL, which a test takes from the error and compares with Spark's saved answer. `format_number` has no equal, and lost its hint.
