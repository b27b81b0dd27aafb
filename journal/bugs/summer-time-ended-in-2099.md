# Summer time ended in 2099

**Showed.** A time in July 2150 `AT TIME ZONE 'Europe/Paris'` was an hour off.

**Cause.** The tables of zones list each change until 2099, and the last offset holds from then on.

**Fix.** `AT TIME ZONE`, `%Z` in a format, and a cast of text that names a zone take the offset from the latest earlier year that has the same
calendar. So that cast now also reads a time that the clocks skip or show twice.

**Found by attacking the fix.** A result of `from_unixtime(n, zone)` keeps its zone, and Arrow's own functions find its hour. They take no other
table of zones. So one that was moved past 2099 by an addition, a series or an implied cast was still an hour off. Each step that makes such a
time now compares Arrow's offset with ours, and fails if they differ. A winter, or a zone without summer time, passes.

**Cost.** That refusal, and a look at each result of such a step.

**Tests.** `test_a_constant_and_a_column_give_what_duckdb_does`, `test_a_time_that_is_moved_into_a_summer_past_2099_is_an_error` and
`test_a_time_past_2099_is_given_where_its_offset_is_known`, in `tests/sql/test_corners.py`.

**Found by** reviewing and testing the engine after 63ed452.
