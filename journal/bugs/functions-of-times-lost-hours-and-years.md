# Functions of times lost hours and years, and took numbers for times

**Showed.** `to_timestamp('2027-01-05-10', '%Y-%m-%d-%H')` gave midnight, and `%f` read .123456 as .000123456.
`to_date(20270105, '%Y%m%d')` was in the year 57467. `date_bin` of the year 9999 was NULL, and `date_trunc` of it failed.
`date_add` dropped the time of day of a text. A cast between a number and a timestamp counted microseconds. A time before 1970 was
rounded up by `date_trunc` and by a cast to a coarser unit.

**Cause.** DataFusion's functions work in nanoseconds, fall back on the date when a time of day is not complete, and hand numbers
to Arrow's casts, which count in the unit of the type.

**Fix.** `to_timestamp` and its like, `to_date`, `date_trunc` and `date_bin` are our own, in `parsing.rs` and `periods.rs`. Text
to which an interval is added is a timestamp. Casts between numbers and times are refused. `strftime` respells its format at run
time too.

**Cost.** `to_timestamp`, and `date_trunc` or `date_bin` of a date or a text, give microseconds where they gave nanoseconds;
`to_timestamp_nanos` keeps those. A table that was written from such a column sees no change, since Delta holds microseconds. A
script that cast a number to a time must say which unit it means. A filter on a cast to a coarser unit skips no row groups.

**Tests.** `test_a_time_keeps_its_hours_and_its_year`, `test_date_trunc_agrees_with_duckdb_in_every_era` and
`test_a_value_that_has_no_right_reading_is_refused`, in `tests/sql/test_implied_casts.py`.

**Found by attacking the fix.** Our `date_trunc` cut every time in UTC, so the day of `from_unixtime(n, 'Asia/Tokyo')` began at nine.
It now goes by the zone's clocks, as DataFusion's did (`test_date_trunc_goes_by_the_clocks_of_the_zone_that_a_time_has`). The list
`range` of timestamps after 2262 was NULL, and `to_char` ignored the format of a difference of times. Both are now errors
(`test_what_would_be_bent_to_fit_is_an_error`).

**Found by a later attack.** A timestamp in milliseconds still lost a microsecond that was added to it, if it came from a `UNION` whose first
branch was a bare `NULL`. Coercion now makes it finer too (`test_a_column_keeps_its_digits`, in `tests/sql/test_corners.py`).

**A fix that went too far.** `from_unixtime(n)` did not equal `from_unixtime(n, zone)`, since the `TIMESTAMP` was read by the zone's clocks. The fix read dates and texts
in UTC too, so `date_trunc('day', zoned) = DATE '2027-01-15'` was silently false for every row. It is true in DuckDB, with or without `AT TIME ZONE`, and was in 0.1.0.
A comparison of the two releases showed it. Now only a `TIMESTAMP` is in UTC, also as the bound of a series in `FROM`, which the fix had missed. One that is visibly made of a date, as by `date_trunc`, is refused.
A script that meant the zone's clocks by any other `TIMESTAMP` still gets another answer: one type cannot have both readings, and the guide has always said that the session's zone is UTC.

**Found by** the outside review of 63ed452, which gave the first cases.
