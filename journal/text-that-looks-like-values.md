# Text that looks like numbers or dates

## The problem

Inference falls back on text, and text goes by the alphabet. At 31a55ce one `#N/A` made 9 the greatest of 9 and 100. The daily job of the
guide emptied its day once a spreadsheet had saved its input with `25/01/2027`: `day = '2027-01-25'` found no row, and `replace_where`
committed that. Tests written from files as people save them showed eight such cases. Some had a note, which no scheduled job reads.

## The options

| Option | What happened |
|---|---|
| A note | What 31a55ce did. The answer stays wrong, and the exit code is 0 |
| Infer more types | [Tried three times, and undone](bugs/inferred-times-lost-their-zone.md). `substr(day, 7, 4)` and appends were refused, an American file got its days and months swapped, and a daily file would be text until the 12th and dates from the 13th |
| Refuse in the reader | [Tried, and undone](bugs/numbers-that-the-sample-missed.md). The reader cannot tell `max(v)` from `sum(v::INT)` |
| Refuse every order and comparison of such a column when planning | Not built. It refuses sound queries: `day = '25/01/2027'`, times that all have their leading zero, and any ordinary text that the sample missed |
| Keep the text, ask each question of the values too, and compare the answers | Chosen |

## The design

The sample marks a column as a *lookalike*, with the readings that it has not ruled out: American, European, or year first. The mark follows the column through the
plan until a cast. Types never change, so nothing that worked on the spelling is refused.

- A comparison is computed for the text and for each reading. A row on which they differ fails the job.
- `min` and `max` are computed for each reading, and only the results are compared.
- An order is right exactly if each text's value is greater than its neighbour's in the alphabet. A `lag` window checks that.
- After a `GROUP BY` or a `DISTINCT`, a window looks for two groups with one value.
- A join pairs rows by a key that is equal wherever any reading finds them equal, and checks those pairs. So it is still a hash join.

A time with one reading, such as `9:30`, takes its value's answer where that needs no other plan. A number never does, since `1.10` may be a version.

## Failing closed

Two rounds added a check for each use that a tester had found, and the next testers found more. So `calls.rs` now lists the uses that are safe.

| For a use that is not listed | Why not, or why |
|---|---|
| Pass it | What 31fb1c37 did: windows' keys, structs, maps, `mode` and most functions of lists went by the alphabet |
| Refuse it when planning | Every function that the list forgets would break sound queries, also over columns that were only empty in the sample |
| **Take it to order its texts, and check that order** | Chosen: within the row for a scalar function, and within the group for an aggregate. It fails only if the alphabet and the values disagree |

An operator or a kind of expression that is not listed is refused, and so is a comparison of text within a map or a list of structs. We first refused a sort by those too,
which broke `ORDER BY ALL`, so that fails only where they decide the order. Their groups are checked by a copy
with a key in place of each such text. `tests/input/test_lookalike_property.py` compares queries and edits over text with the same over typed columns.
At 11c32130, the 997 files below were read and sorted by all their columns. The 940 that 31fb1c37 reads gave the same rows, and both refused to sort the same nine.

## Lenient casts

`TRY_CAST('25/01/2027' AS DATE)` is NULL. We first refused that where it was compared on the spot, and a view went round the refusal. Refusing every such
cast when planning would break the usual cleaning of a column with `NA`, and would miss rows after the sample. So the cast itself is checked: a row fails if the cast gave NULL
for a text that has a value of that type. Only those rows are read again. That found the same hole in `sum(TRY_CAST(amount AS DOUBLE))`, which left out `1,250.50`.
A query that asks `IS NULL`, or falls back on `to_date` of the same column, expects the NULLs and gets them.

## Spellings that no reading knows

| Option | Why not, or why |
|---|---|
| More units and formats | A list never ends, and `900 g` beside `1 kg` needs their factors too |
| Compare the digits in any text by value | It refuses `ORDER BY hub` for `Hub 9` and `Hub 10`, and every address |
| Refuse the order of such a column when planning | It refuses `1 bed` to `5 bed`, and a day of a syslog |
| **A number before a word is a quantity, and the sample decides** | Chosen. Texts with the same words go by their numbers, and other words have no known order |

It needs no new plan. Two readings sort the words in opposite ways, so the alphabet disagrees with one of them wherever the words differ. Dates that lack a part, and
have only the calendar's words, are read in the same way. That found `25 Jan` and `03 Feb`, which had passed for the years 2025 and 2003, in the alphabet's order.

## Once it is stored

| Option | Why not, or why |
|---|---|
| Call stored text declared | What we did at first. But nobody declared it: `COPY (FROM 'a.csv')` and then `max(amount)` gave 9 |
| Refuse the `COPY` | It breaks every job that stages raw files, and ids in quotes |
| Sample the text of every Parquet file | It questions what others did declare, and slows every query's start |
| **Note the mark in the column's metadata** | Chosen. Other programs pass over the key |

The note is written when the column is made, and [grows only for a new spelling](text-added-to-a-column.md), so later nights conflict with nobody. Its examples have every digit masked, since a schema outlives
the rows. It is found in the query as written, because the optimizer drops `CAST(v AS VARCHAR)`.

## Wrong guesses

- We counted different texts to judge a column. A day's file has one date, so `TBD` and `pending` outvoted it, and the day was emptied after all. Rows now count too.
- Any leading zero made codes of a column, so one `07` turned the check off. Now that takes one width, or one code in twenty.
- The mark ended at every function, so `max(replace(v, ',', '.'))` went by the alphabet. It then survived a list of them, which
  `split`, `lpad` and macros went round. Now it survives all but hashes.
- Groups were not checked, so one file that was saved again split its day in two.
- Ids were taken for numbers with some dirt. One `C536379` among invoices failed a join, and so did `12-ABC-34`, as a date in a foreign language.
  Plain integers now meet as text, and codes of one width are no lookalikes.

## Tried on files that others wrote

The tests had only files that we made up. So we read the 997 CSV files in the packages `pydataset`, `statsmodels` and `vega-datasets`, at b8d2858c and with DuckDB 1.5.5.

| Files | Outcome |
|---|---|
| 924 | Read. Where DuckDB read them too, they had its numbers of rows and columns |
| 16 | Read, where DuckDB took the header or a title for a row |
| 57 | Refused, with the cause. 46 have no header, 3 a header of numbers, and 5 ragged lines or spaces for delimiters. 2 end their lines with CR alone, and 1 has an `NA` after the sample |

We then grouped and sorted by 185 of their text columns that have digits. Fourteen were refused, and five of those needlessly. With some variants of a small file, that found:

| Fault | Now |
|---|---|
| `<6m` and `>6m` were one value, so a plain `GROUP BY` failed. So were `10 years` and `10+ years` | The sign is part of the key |
| `1:Sm`, `2:Med` and `3:Lg` were quantities | They are names. One id `207b` among numbers is still refused a sort |
| `–1.5`, with an en dash, went by the alphabet | It is a number |
| One `about 50` or `8..5` among fewer than eleven different numbers made codes of them all | Those are no codes. We first dropped the rule wherever a fraction stood, which refused `1.9`, `1.10` and `10.0.1` |
| `AUD 9.50` was a name | A short word before an amount with cents makes a quantity, so no list of currencies grows |
| A file whose dates had all become `########` or `#VALUE!` emptied its day | Such a column cannot meet a date. Beside sound dates, `#VALUE!` counts as NULL, and `########` [no longer does](bugs/more-numbers-went-by-the-alphabet.md) |
| `9 kg` went by the alphabet if the sample had only NULLs | There each text is judged alone, and the two that disagree are judged as a sample would be. Giving such a column the two readings of quantities outright would refuse every address |

On the same files, four of the five needless refusals are gone, six sorts that went by the alphabet are refused, and so is one more of mixed ids, `5297/23` beside `5298.00`.

## What it costs

CPU seconds of a job over 3 million rows: the range of three runs, by turns with 31a55ce. The machine's load was about 200 on 32 cores, so only large differences count.

| Query | 31a55ce | 0cc3ef4 |
|---|---|---|
| Scan of CSV | 0.7 to 1.0 | 0.7 to 1.3 |
| Scan of JSON | 0.5 to 0.8 | 0.5 to 0.7 |
| Sort of codes such as `P-17` | 1.5 to 2.7 | 1.8 to 2.8 |
| Filter of those | 0.8 to 0.9 | 0.8 to 1.0 |
| Filter of times of day | 0.9 to 1.3 | 1.3 to 1.5 |
| The first three by those | 0.9 to 1.2 | 2.2 to 3.2 |
| `=` of JSON ids in quotes | 0.6 to 0.7 | 0.4 to 0.6 |
| Join on those | 1.8 to 1.9 | 1.6 to 1.9 |
| `max` of those | 0.4 to 0.5 | 0.9 to 1.2 |
| Sort of those | 2.0 to 2.7 | 5.0 to 5.9 |
| The first three by those | 0.5 to 0.6 | 4.0 to 4.7 |

Before plain integers met as text, their `=` took 1.1 to 1.6, and their join 3.7 to 4.6. The last row is the worst, since the check sorts
all rows where the query needs three. It has since been [halved](analysts-slow-paths.md). Declared columns pay nothing.

## What it does not do

- Nothing tells `Week 9` from `Hub 9`, or the range `5-9` from a score. Those are text, as they are in every other engine.
  Inference has not fallen back there: no option or cast reads `Week 9` as a number, so the alphabet is the answer that SQL defines.
- Versions that all have one point cannot be told from fractions, so sorting them takes `CAST(v AS VARCHAR)`.

`tests/input/test_lookalikes.py` asks 61 kinds of query of values that mislead and of values that do not, and follows the advice of each error to the right answer.
