# A seed's column was not widened

**Found** by independent testing of the fixes to the clients, at 634d028c.

**Showed** as a failed seed, whose new value was too large for the stored `INT` or `DECIMAL`.

**Cause.** The choice to keep a type looked at neither range nor precision.

**Fix.** It looks at both.

**Cost.** None.

**Tests.** `test_a_seeds_column_is_widened_for_a_value_that_is_too_large`.
