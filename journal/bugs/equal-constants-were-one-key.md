# Equal constants were one key of a `ROLLUP`

**Showed.** `SELECT 'a' AS k, 'a' AS j ... GROUP BY ROLLUP (k, j)` gave its subtotal by `k` with `j` filled in, so that it looked like a second copy of the group.

**Cause.** An alias is replaced by its value, and equal keys are merged.

**Fix.** A constant key that equals an earlier one is wrapped in a call that names its place in the `SELECT`. Two aliases of one column stay one key, as the guide says.

**Tests.** `tests/sql/test_equal_keys.py`.

**Found by** the tester of the fixes to SQL.
