# `try_strptime` gave NULL for a whole clock beside `PM`

**Showed.** `03:30:00 PM` gave NULL by `%T %p` and `%X %p`, but not by `%H:%M:%S %p`.

**Cause.** The [second try by a clock of twelve hours](try-strptime-dropped-sound-times.md) looked only for `%H`.

**Fix.** `%T` is written out first. `%X` and `%c` have become `%T` by then.

**Tests.** `test_try_strptime_reads_what_duckdb_reads` in `tests/sql/test_everyday.py`.

**Found by** the tester of the fixes to SQL.
