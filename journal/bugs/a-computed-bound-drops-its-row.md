# A computed bound drops its row

**Showed.** An integer beyond 2^53 misses a bound such as `1700000000123 * 1e6` that comes through a `WITH`, a subquery, `round`,
`BETWEEN` or a list.

**Cause.** Such integers are now compared exactly, but the bound has been rounded to a double. Only a constant that stands in the
comparison is exempt. 31fb1c37 rounded both sides, and so matched other wrong rows.

**Fix.** `dialect/written_bounds.rs` traces a double that is compared exactly. If only the script's constants go into it, it stands for the
integer that it is written as, so it keeps the row on the bound, and takes none of that row's neighbours.

**Not chosen.** To round the integer, as DuckDB does, would match up to 255 neighbours. To read every double as written would make `x = x::BIGINT` false for
some stored ones.

**Open.** A `WITH` query that is stored, as one is that is `MATERIALIZED` and used twice, hides its constants as a table does. So does `unnest`.

**Tests.** `test_any_bound_in_nanoseconds_keeps_the_row_that_lies_on_it`, `test_a_computed_double_equals_just_one_integer`. Expected to fail:
`test_a_stored_bound_in_nanoseconds_keeps_the_row_that_lies_on_it`.

**Found by** independent testing of the second fixes, at 65ace717.
