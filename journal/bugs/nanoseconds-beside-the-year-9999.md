# Nanoseconds could not meet the year 9999

**Showed.** A column that pandas wrote failed the job beside one with `9999-12-31`, in `UNION`, `CASE`, `coalesce`, `USING`, `EXCEPT`
and `IN (SELECT ...)`. `date_format` and `dayname` failed for that year in any timestamp with a zone, as Delta's are.

**Cause.** The values met as nanoseconds, which end in 2262.

**Fix.** Keys and subqueries are compared as counts of nanoseconds, as other comparisons were. Where the two become one result, that
has microseconds, by a cast that checks each value. `to_char` is given a time in UTC without its zone, unless the format shows it.

A constant was known to be that far only by its text, so a bound time, `make_date(9999, 12, 31)` and `DATE '9999-12-31' - 1` still failed. It is
now evaluated. A difference that is wanted as an interval, as by `epoch`, `extract` or a comparison, is now made straight from the two times.

**Open.** A difference of two columns that is itself a column still fails beyond 292 years. It needs one type before any row is read. Microseconds
would fail for each time with a part of one, and an interval cannot be grouped by, so either would break queries that are answered now.
Microseconds were tried: the year 9999 then passed, but `00:00:00.000000001` taken from a day in 2030 failed, which has an exact answer now. That was not kept.

**Cost.** No type holds both, and the type is chosen before any row is read. So a value with a part of a microsecond now fails the job
if it shares a result with a coarser column, where it passed before. Cast that column to `TIMESTAMP(9)`. A join by `USING` of the two
gets no runtime filter.

**Tests.** `test_nanoseconds_meet_the_year_9999`, `test_nanoseconds_meet_the_year_9999_however_it_is_written` and
`test_nanoseconds_can_be_taken_from_the_year_9999` in `tests/sql/test_corners.py`, and
`test_a_column_of_nanoseconds_can_share_a_result_with_the_year_9999` in `tests/sql/test_implied_casts.py`.

**Found by** reviewing and testing the engine after 63ed452.
