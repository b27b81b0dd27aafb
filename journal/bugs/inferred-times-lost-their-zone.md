# Inferred times lost their zone, or were compared as text

**Showed.** A CSV column of `2027-01-04T23:30:00Z` was a `TIMESTAMP`, so `AT TIME ZONE` shifted it the wrong way. `2027/1/25`, `9:30:00` and
`25/01/2027` were text without a note, so `max` and filters went by the alphabet. In a column that the sample made a `DATE`,
`2027-01-05T19:00:00-05:00` was cut to its day, because it is midnight in UTC.

**Cause.** Inference had one kind of timestamp and no time of day. The reader parsed with Arrow alone, which knows fewer spellings than our casts.

**Fix.** The reader falls back on the casts' spellings, for declared columns too. Inference tells times with a zone from those without.
After the sample, a CSV time with an offset does not fit a column without a zone, nor any time of day a
`DATE`. `2027-01-04 09:30-11:00` is not taken for a time with an offset. What only looks like a date or a time stays text, and a note says so.

In JSON, a time with a zone is a `TIMESTAMP` in UTC, with a note. DuckDB infers that type too, and a query that is right
there, `t AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Lisbon'`, would silently be wrong with another.

**Still open.** Dates with the year last stay text. **An attempt to infer `25/01/2027` as a `DATE` failed, and was undone.** It put the test's filter right, and
broke sound jobs on the same file: `day = '25/01/2027'` and `substr(day, 7, 4)` were refused, and so was an append to a table that had been made of it. Worse,
`to_date(day, '%m/%d/%Y')` of an American file with no day above 12 silently gave 3 February for 2 March, since the column was a date already.

Asking for a day above 12 in the sample would spare only that last case. A daily file would then be text until the 12th and dates from the 13th, and one
file's order would be applied to another's. Nor did we refuse to order such text. That needs a mark that follows the column through every step of a plan, and would
refuse sound queries, such as one that sorts only to have a fixed order, or takes the `max` of a group's one date.

Times of day stay text too, with the note if the sample has one without its leading zero. **An attempt to infer them as `TIME` failed, and was undone.**
A Delta table has no such type, so `COPY (SELECT * FROM 'x.csv')` was refused for any file with such a column. And a duration such as `25:10` failed the
job if the sample had only those below 24 hours. That was worse than the wrong order. Writing a `TIME` as text would have changed `9:30` to `09:30:00`
in tables that hold the former, and would not have helped durations.

Timestamps in folders' names stay text, with the note. **An attempt to infer them was undone too.** Writers escape their colons, and DuckDB reads such
names as text. So `LIKE` and `substr` were refused where DuckDB answers, and so were appends to tables that had been made of those folders.

**Cost.** Inferred types change. A query that made up for the missing zone with `AT TIME ZONE 'UTC'` must drop that. Functions of text refuse the
columns that are now dates or times. We appended the same files to tables that the version before had made of them. Times with an offset gave the same
values in the old `TIMESTAMP` column. What used to be text, such as `2027/1/25`, `2027-1-5` or `2027-01-04T23:30Z`, is refused, with
both types named and nothing committed. Declare such a column `VARCHAR`, since a cast would give another spelling than the table's older rows have.

**Tests.** In `tests/input/test_exact_reading.py`, `test_dates_and_times_are_inferred_as_in_duckdb` and those after it.

**Found by** comparing inferred tables with DuckDB's, and by checking that no value is cut to fit.
