# Exact numbers beside floats

`0.15` was a double that [became a decimal beside an amount](bugs/a-constant-made-a-double-of-an-amount.md). As a column of a view it did not, so moving a rate into a `WITH` changed the cents:
12,862 of the first million amounts rounded to another cent, such as 1.50 to 0.22. DuckDB, Spark and PostgreSQL all make decimals of such constants.

| Option | What follows |
|---|---|
| **Every such constant is a decimal** | Chosen. `CREATE TABLE t AS SELECT 0.5` takes no 0.25 later, and writes change their types, so they fail until the job chooses |
| It is a decimal in every subquery | The same costs, and a constant's type would still depend on its place |
| Refuse the product | An everyday query fails |
| Follow the column to its constants, where it meets an exact number | Built, and [undone](bugs/a-rate-made-a-double-of-an-amount.md). It had the costs below without their rules, and a sum of 200 terms took 27 s to plan |

The first wrong guess was that the fault lay in the 16th digit, and so was worth less than the programs that a fix would break.

## The rules that follow

| Fault | Rule |
|---|---|
| A decimal plus a `FLOAT` had seven digits | They meet as doubles |
| A decimal was refused for a `DOUBLE` column | One with a fraction is stored as the nearest double. A whole one may be an id, and is still stored exactly or refused |
| Products of long decimals overflow | The error advises `::DOUBLE` |
| A table made with `0.5` refuses `0.25` | That stays an error. DuckDB and Spark silently store 0.3 |
| A recursion that starts with `1.0` could not compound it | Its first rows' constants are doubles, except in a column that the rounds only hand on. DuckDB rounds each round to one place |

## How it is built

DataFusion has a switch, `parse_float_as_decimal`. It was not tried, for three reasons that reading showed. It makes a decimal of `1e300` too. It holds for a whole statement, into which a stored function of
the last release is pasted. And a column without an alias is named for its literal, so headers of exports would have changed.

So a constant is a call round its double, named as that double was. Taking the call off gives the very expression that the last release planned, and that is done beside a float, in a quotient and in a comparison.
Those plans are therefore as they were, with the same skipping of files. Beside an exact number the constant gets the last release's type, without its trailing zeros, so `price * 1.10` needs no option.

Coercion sees one plan, with all its views inlined. A view without a dialect therefore marks its own arithmetic, if it has a `FLOAT` at all.

**The check of writes plans the statement again** by the last release's rules, and compares the columns. No list of the affected expressions could be kept complete. The second plan also shows where such a number becomes text,
as in a hashed key: `0.5` among `0.25`s is now `0.50`. That is refused too, in every write.

**`BETWEEN`, `IN` and `CASE x WHEN`** gave all their values one type, and `0.15 BETWEEN f AND m` has none that agrees with both comparisons. They are written out where an exact number meets floats and other numbers.

## Answers that changed without an error

Only a wrong answer may change silently, so each of these was compared with DuckDB 1.5.5. The old answers are those that the changelog and the earlier pages record.

| Query | 0.1.0 | Now | DuckDB | Why the old one was wrong |
|---|---|---|---|---|
| `'v' \|\| 1.10` | `v1.1` | `v1.10` | `v1.10` | It lost a digit that the script spells, and made one version of 1.1 and 1.10 |
| `2.5::INT` | 2 | 3 | 3 | It was rounded as a double, to even. `2.5::DOUBLE::INT` is still 2, as in DuckDB |
| `99999.99::DECIMAL(9,2) * 101::FLOAT` | 10099999 | 10099998.99 | 10099999 | Both values are exact, and the product was a cent off. As `FLOAT`s, 687,866 of the first million amounts times 101 get another cent, and as doubles none |
| `from_unixtime(0, 'Asia/Tokyo') = TIMESTAMP '1970-01-01'` | false | true | true, for `to_timestamp(0)` in a session in UTC | An instant did not equal `from_unixtime(0)`, which is the same one |
| `max(x)` of 9, 100 and a file's column without values, in a union | `9` | 100 | `9` | Numbers went by the alphabet, for a column that added no value |

DuckDB shares two of the faults. The third row had a price: a `FLOAT`'s own error is no longer rounded away, so `ceil(price * 0.1::FLOAT)` of 10.00 was 1, as in DuckDB, and became 2. That `FLOAT` is
0.100000001. A right answer may not change silently, so **without the option that arithmetic is now refused**, and the error gives both casts.

| Option | Against |
|---|---|
| Keep the old answer without the option | A rate from a view was a double, and would silently become a `FLOAT` |
| Refuse each decimal that meets a `FLOAT` | It also refuses that rate, whose answer has not changed |
| **Plan again by the old rules, and refuse if more steps then give a `FLOAT`** | Chosen. A statement with both a `FLOAT` and arithmetic is planned twice. The old rules reach into a view of dialect 2, so its readers need the option too |

## What was checked

About 3,100 queries put a constant, written out and as a column, into every function and beside every type, on both releases and on DuckDB. That found two places where DataFusion wants a bare literal,
the first item of a row and the offset of a frame, and the names of calls by a function's second name, which showed the call. The suite found that a choice among constants must not be retyped before it has been matched with its `GROUP BY`.

A second reader ran about 700 statements on both releases, among them writes, constraints, and views and functions that 0.1.0 had stored. Scans skip the same files and row groups.
A CSV column of only `""` counted as without values, and then failed a `UNION` for having one. It is now NULL there, as in a column of numbers. Three changes were missing from the changelog:
a half that is cast to an integer, the text of a bare constant, and `SET f = f * amount` for a `FLOAT`.

Of the 39 TPC-H and TPC-DS queries that have such a constant, 38 keep their plans. TPC-DS 75 reads 25% more rows at scale 0.1, and took 154 and 188 ms of CPU against 124 and 134 ms, on a busy machine.
Its `WITH` query is now computed for each of its two uses. The likely cause is that `coalesce(amount, 0.0)` passed for a double before coercion, so that its sum seemed to depend on the order of rows, and was stored. That is not mended.
