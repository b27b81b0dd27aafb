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
plan until a cast or a function makes another text of it. Types never change, so nothing that worked on the spelling is refused.

- A comparison is computed for the text and for each reading. A row on which they differ fails the job.
- `min` and `max` are computed for each reading, and only the results are compared.
- An order is right exactly if each text's value is greater than its neighbour's in the alphabet. A `lag` window checks that.
- After a `GROUP BY` or a `DISTINCT`, a window looks for two groups with one value.
- A join pairs rows by a key that is equal wherever any reading finds them equal, and checks those pairs. So it is still a hash join.

A time with one reading, such as `9:30`, takes its value's answer where that needs no other plan. A number never does, since `1.10` may be a version.

## Wrong guesses

- We counted different texts to judge a column. A day's file has one date, so `TBD` and `pending` outvoted it, and the day was emptied after all. Rows now count too.
- Any leading zero made codes of a column, so one `07` turned the check off. Now that takes one width, or one code in twenty.
- The mark ended at every function, so `max(replace(v, ',', '.'))` went by the alphabet. It now survives such cleaning.
- Groups were not checked, so one file that was saved again split its day in two.
- Ids were taken for numbers with some dirt. One `C536379` among invoices failed a join, and so did `12-ABC-34`, as a date in a foreign language.
  Plain integers now meet as text, and codes of one width are no lookalikes.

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
all rows where the query needs three. Declared columns pay nothing.

## What it does not do

- It knows a closed list of spellings. `9 kg` and `Jan 25 09:30:00` are ordinary text.
- A `COPY` stores the text, and the mark ends there: a stored type is a declared one.
- Versions that all have one point cannot be told from fractions, so sorting them takes `CAST(v AS VARCHAR)`.

`tests/input/test_lookalikes.py` asks 61 kinds of query of values that mislead and of values that do not, and follows the advice of each error to the right answer.
