# DISTINCT was ignored by some aggregates where a key is kept whole

**Showed.** `bit_xor(DISTINCT x)` and `corr(DISTINCT x, y)` counted repeated values, beside `string_agg` or in a moving
frame.

**Cause.** There, DISTINCT is left to DataFusion's accumulators, and most ignore it.

**Fix.** Only the functions that are known to obey it, or not to be affected, are accepted there.

**Cost.** The others are refused in those two places.

**Tests.** `test_a_distinct_that_would_be_ignored_is_refused` and its neighbours in `tests/sql/test_window_frames.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
