# A long integer among floats is rounded

**Showed.** `x IN (id, 0.5)` and `x BETWEEN id AND 1e40` round an `id` beyond 2^53 beside the double `x`. This is open.

**Cause.** The exact key of a double compares rightly only with integers.

**Fix.** None was tried. Such a test would have to be taken apart into comparisons.

**Test.** `test_a_double_is_compared_exactly_with_a_long_integer_among_floats` is expected to fail.

**Found by** independent testing of the fixes in 0eefcb39.
