# Summer time ended in 2099

**Showed.** A time in July 2150 `AT TIME ZONE 'Europe/Paris'` was an hour off.

**Cause.** The tables of zones list each change until 2099, and the last offset holds from then on.

**Fix.** `AT TIME ZONE`, `%Z` in a format, and a cast of text that names a zone take the offset from the latest earlier year that has the same
calendar. So that cast now also reads a time that the clocks skip or show twice. `from_unixtime(n, zone)` fails for a time after 2099.

**What is left.** A result of `from_unixtime(n, zone)` that is then moved past 2099 is the right instant, but Arrow's own functions find its hour.
They take no other table of zones.

**Cost.** That refusal.

**Tests.** `test_a_constant_and_a_column_give_what_duckdb_does` and `test_summer_time_goes_on_for_a_time_that_is_moved_past_2099`, in
`tests/test_corners.py`. The second is expected to fail.
