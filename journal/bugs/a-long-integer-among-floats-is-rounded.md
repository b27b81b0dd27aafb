# A long integer among floats is rounded

**Showed.** `x IN (id, 0.5)` and `x BETWEEN id AND 1e40` round an `id` beyond 2^53 beside the double `x`.

**Cause.** The exact key of a double compares rightly only with integers.

**Fix.** Such a test compares another key, `among_numbers`: the rank of the nearest double, and then the distance from it. To take the test apart
into comparisons, as was first thought, would compute `x` twice.

**Cost.** No file is skipped by the constant in such a test. A worker must be as new as its coordinator.

**Test.** `test_a_double_is_compared_exactly_with_a_long_integer_among_floats`.

**Found by** independent testing of the fixes in 0eefcb39.
