# A `FLOAT` missed its constant in a list with an integer column

**Showed.** `f IN (id, 0.15)` and `f BETWEEN id AND 0.15` missed a `FLOAT` of 0.15, which `f = 0.15` finds.

**Cause.** All the values of a test meet in one type, and `id` makes that a double. So the constant was never rounded to a `FLOAT`.

**Fix.** What would become a `FLOAT` beside `f` alone becomes one first (`floats_in_pairs`). So does the constant in `0.15 BETWEEN f AND id`, if it keeps a fraction,
and so stays between the same two integers.

**Cost.** Beside a double, as in `f IN (d, 0.15)`, DuckDB misses the row, and we find it, as `OR` does.

**Test.** `test_a_float_finds_its_constant_in_a_list_with_an_integer_column`.

**Found by** independent testing of the fixes to SQL, before 27b68234.
