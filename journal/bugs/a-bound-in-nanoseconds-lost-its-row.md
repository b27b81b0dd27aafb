# A bound in nanoseconds lost its row

**Showed.** `ns >= 1700000000123 * 1e6` dropped 1700000000123000000.

**Cause.** The constant was rounded to a double, which was then [compared exactly](a-long-integer-equalled-its-neighbours-double.md).

**Fix.** Beside a written constant, or arithmetic on such, the integer is rounded alike, as it was in 31fb1c37.

**Cost.** The integer's near neighbours equal that constant too. Write it as an integer to tell them apart.

**Test.** `test_a_bound_in_nanoseconds_keeps_the_row_that_lies_on_it`.

**Found by** independent testing of the fixes in 0eefcb39.
