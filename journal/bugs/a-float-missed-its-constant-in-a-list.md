# A `FLOAT` missed its constant in a list with an integer column

**Showed.** `f IN (id, 0.15)` and `f BETWEEN id AND 0.15` missed a `FLOAT` of 0.15, which `f = 0.15` finds.

**Cause.** All the values of a test meet in one type, and `id` makes that a double. So the constant was never rounded to a `FLOAT`.

**Fix.** What would become a `FLOAT` beside `f` alone becomes one first (`floats_in_pairs`). So does the constant in `0.15 BETWEEN f AND id`, if it keeps a fraction,
and so stays between the same two integers.

**Cost.** Beside a double, as in `f IN (d, 0.15)`, DuckDB misses the row, and we find it, as `OR` does.

**Open.** Independent testing of that fix found that `0.15 BETWEEN f AND m` still misses the row if `m` is a decimal. The same fix would do harm there, so it was not
made: as a `FLOAT`, 0.15 is a little more, and would miss an `m` of 0.15. Each bound needs its own comparison.

**Tests.** `test_a_float_finds_its_constant_in_a_list_with_an_integer_column`. Expected to fail: `test_a_constant_finds_its_float_beside_a_decimal_bound`.

**Found by** independent testing of the fixes to SQL, before 27b68234.
