# A computed bound drops its row

**Showed.** An integer beyond 2^53 misses a bound such as `1700000000123 * 1e6` that comes through a `WITH`, a subquery, `round`,
`BETWEEN` or a list. Write the bound as an integer.

**Cause.** Such integers are now compared exactly, but the bound has been rounded to a double. Only a constant that stands in the
comparison is exempt. 31fb1c37 rounded both sides, and so matched other wrong rows.

**Fix.** None was tried.

**Tests.** Expected to fail: `test_any_bound_in_nanoseconds_keeps_the_row_that_lies_on_it`.

**Found by** independent testing of the second fixes, at 65ace717.
