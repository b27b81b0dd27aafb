# A series of dates dropped the hours of its step

**Showed.** `generate_series(DATE '2020-01-01', DATE '2020-01-05', INTERVAL '1 day 12 hours')` as a list had five items, and not three. A step
under a day failed the job.

**Cause.** Between dates DataFusion makes dates, and adds only the step's months and days.

**Fix.** The bounds become timestamps unless the step is a constant without hours, as a date does when an interval is added to it.

At first that took in `INTERVAL (n) DAY` too, which then failed after 2262. A whole multiple of such a constant now keeps the dates.

**Cost.** With any other computed step the items are timestamps, as in DuckDB, and end in 2262.

**Tests.** `test_a_series_between_dates_keeps_the_hours_of_its_step` and the one after it, in `tests/sql/test_corners.py`.

**Found by** trying other steps for a series, and the failure after 2262 by the testing of the fixes to SQL.
