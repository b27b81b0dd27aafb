# A computed bound drops its row

**Showed.** An integer beyond 2^53 misses a bound such as `1700000000123 * 1e6` that comes through a `WITH`, a subquery, `round`,
`BETWEEN` or a list.

**Cause.** Such integers are now compared exactly, but the bound has been rounded to a double. Only a constant that stands in the
comparison is exempt. 31fb1c37 rounded both sides, and so matched other wrong rows.

**Fix.** `dialect/written_bounds.rs` traces a double that is compared exactly. If only the script's constants go into it, it stands for the
integer that it is written as, so it keeps the row on the bound, and takes none of that row's neighbours.

**Not chosen.** To round the integer, as DuckDB does, would match up to 255 neighbours. To read every double as written would make `x = x::BIGINT` false for
some stored ones.

**Later.** A `WITH` query that is stored, as one is that is `MATERIALIZED` and used twice, hid its constants as a table does. So did `unnest`. The table
that stands in for the query now shows them by its columns' names, and the trace goes on into an unnested list. At the first try, a stored chain of 26 steps
over constants could not be planned, since each column was followed on every path. Now each is followed once.

**Tests.** `test_any_bound_in_nanoseconds_keeps_the_row_that_lies_on_it`, `test_a_computed_double_equals_just_one_integer`,
`test_a_stored_bound_in_nanoseconds_keeps_the_row_that_lies_on_it`, `test_a_bound_is_traced_through_steps_that_each_use_two_columns_twice`.

**Found by** independent testing of the second fixes, at 65ace717.
