# A long integer among floats is rounded

**Showed.** `x IN (id, 0.5)` and `x BETWEEN id AND 1e40` round an `id` beyond 2^53 beside the double `x`.

**Cause.** The exact key of a double compares rightly only with integers.

**Fix.** Such a test compares another key, `among_numbers`: the rank of the nearest double, and then the distance from it. To take the test apart
into comparisons, as was first thought, would compute `x` twice.

**Cost.** No file is skipped by the constant in such a test. A worker must be as new as its coordinator.

**What it broke.** The new key did not read [a computed bound](a-computed-bound-drops-its-row.md) as written, so such an `x` from a `WITH` lost its row, as independent
testing of that fix found. Now it does. The other floats of the test are read as `x` is, or it would no longer equal its own double.

**Tests.** `test_a_double_is_compared_exactly_with_a_long_integer_among_floats`, `test_a_bound_from_a_with_query_finds_its_integer_among_floats` and
`test_a_bound_among_integers_still_equals_its_own_double`.

**Found by** independent testing of the fixes in 0eefcb39.
