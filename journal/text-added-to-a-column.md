# Inferred text that is added to a column

## The problem

[Text that looks like values](text-that-looks-like-values.md) kept its check only in a column that its own write had made. After
`CREATE TABLE t (day TEXT)` and a load of `25/01/2027`, `DELETE WHERE day < '03/02/2027'` went by the alphabet. So it did where the first file
had another spelling than a later one.

## The options

| Option | What happened |
|---|---|
| Call the column declared | What 31fb1c37 did, as other engines do. The `DELETE` takes the wrong rows |
| Give it the file's note | Built and undone. An insert of no rows [widened the owner's `DELETE`](bugs/a-gained-note-widened-a-delete.md), and one file [broke sound queries](bugs/one-file-broke-a-declared-column.md) |
| Refuse a load whose values sort otherwise than their text | Not built. That is just what a raw staging table is for. Nor can one load tell: a day's file has one date, which is in order, and only the next month's is not |
| Check every text column in every edit | Not built. It questions what others did declare, slows each edit, and leaves queries wrong |
| **A weaker note, which can only fail a statement** | Chosen |

## The design

The undone note took one file's sample to describe the whole column. This one, `Origin::Added`, says only that some rows may have such values.

| What went wrong then | Now |
|---|---|
| A load of no rows left a note | The commit adds it, and only with files. Text that was all NULL in its sample must also show a value in a file's bounds |
| A time with one reading took its value's answer | The answer is the text's, or an error. That also holds where it meets another lookalike, and in a copy of the table |
| `12 Monkeys` made `max(title)` fail | A word is ordinary text there. Only values, and words for NULL beside them, can disagree |
| Queries were refused when planned, long after the rows had gone | The rows decide, with two exceptions below |
| The note stayed for good | An overwrite of the whole table keeps only what its own rows need |

A later file adds to a note only what that does not yet check. So a nightly load changes no metadata, and a day that may be read in two ways
is read as the column's earlier days were.

## What it costs

- The first such load changes the table's metadata. Our own jobs go on, but Delta's rules fail a transaction that another program has open then.
- The column pays for its checks, as [an inferred one does](text-that-looks-like-values.md#what-it-costs). That was not timed again.
- Versions of two parts, such as `1.9` and `1.10`, need a cast to be sorted or told from `1.1`. Nothing tells them from amounts.
- Whoever may insert a row can make another's query fail, as they could before with a row that breaks a cast.
- 31fb1c37 passes over the new note, but [reads what else is noted](bugs/going-back-lost-a-columns-note.md) for that column. A form that it could read would widen its `DELETE`s.

## What it does not do

- A file of bare digits gives no note: whoever declared them `TEXT` has said that they are ids. We first checked their order, which [broke everyday statements](bugs/a-blank-id-stopped-every-merge.md).
- Rows that were added before have no note.
- `count`, `IS NULL`, `=` and sorts take `NA` and `''` for text there, as the schema says. We first checked the last two, which refused `day <> '2027-01-25'`
  over sound dates with one empty text. `<`, `min` and `max` still fail where such a word decides.
- Two uses are still refused by the note alone: a comparison of a whole map or list of structs, and one of a date's start that a subquery has cut off.

## Taken out in 0.2.0

The note bred needless failures that no finer rule ended: the container codes `20FT` and `40HC` passed for quantities, and `12 Marine 20` for a date long after
the dates had gone. DuckDB, Spark and PostgreSQL all order a declared `TEXT` column by the alphabet, so the first option now holds. A column that an inferred
file *made* keeps its note, which later files still widen.

Passing over the notes that 0.1.0 stored would have let a `DELETE` that it refused go by the alphabet. So such a note is read as that of a column whose
sample had no value, which is nearly the same check.

In the same release, a column whose sample settles the order of day and month compares as dates. Only its rows are trusted: a date in the other order fails the job.

Independent testing found that the notes of 0.1.0 had lost one promise: that a check of added text never changes an answer. In a declared column, `v = '1:10'` also matched `01:10`,
so a `DELETE` took both, where 0.1.0 had refused it. Such notes keep an origin of their own again. No new one is made.
