# What the readers' notes became

**Problem.** The readers gave four notes. A job that runs at night has nobody to read them, so one that warns of a likely wrong answer must become the
right answer or an error. For each we looked for a file with which the job exits with 0 and is wrong.

| Note | A wrong answer behind it | Decision |
|---|---|---|
| A `.zst` file has no bytes | A failed download is a day's only file, and `replace_where` empties the day | An error if its partition has no file with bytes. Otherwise no rows, and the note only names the file |
| A stream's log does not name some files | None. They are a failed batch's, and reading them doubles rows. Spark leaves them out too | The note stays. A log that may be out of date was an error already |
| No sampled Parquet file has a declared column | `user_id` is declared and the files have `userId`, so every value is NULL. If one file outside the sample had been renamed, there was not even a note | An error for each file that has an undeclared column of nearly that name, and for a sample with no declared column at all. Otherwise NULL, and the note only says so |
| The sample has no value of a Parquet column | pandas stores NULLs as doubles, so an integer outside the sample was read as `70012.0` | An error when a value of another type is read, in nested columns too. The note is gone |

## The options that were passed over

- **Refuse every `.zst` without bytes.** The nightly job's input has empty files, and some encoders write no bytes for those. Beside files with rows, such a
  file is as sound as an empty `.csv`, which a failed download leaves too. No reader can tell the two apart.
- **Refuse every column that the sample lacks.** A catalog gains a column before old days have it, and a rerun of such a day must give NULL, as Spark's does.
- **A looser likeness of names.** Two names are near if over three quarters of their letters agree, and all their digits. At a half, `min_temp` would stand for
  `max_temp`. A column that was renamed outright is [found by comparing files](bugs/a-renamed-column-was-null.md).
- **The same check of JSON keys.** It was built, and the fuzzer refuted it: one damaged key failed a job that skips bad lines. In JSON a missing key is how a NULL
  is written, and each line has its own keys. But that left `user_id` NULL in every row of files that say `userId`. A narrower check stands: the names must agree but for case, `_`, `-` and
  spaces, since a line may well have `created_by` without `created_at`, or `_id` without `id`. And the line is only malformed, so a job that skips counts a damaged one, and fails for a renamed column.
- **Sample until a value is found.** Planning would read up to four million footers for a column that is always empty.
