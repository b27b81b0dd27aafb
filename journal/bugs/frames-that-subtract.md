# Some window frames remembered rows that had left them

**Showed.** In a frame of months, one NaN made all later sums NaN, and a large value left them off
for good.

**Cause.** DataFusion's sliding accumulators subtract the doubles that leave a frame.

**Fix.** A frame in months uses the same tree of states as any other, which never subtracts. Elsewhere, only functions
that are known to take a row out exactly may slide.

**Cost.** Other DISTINCT aggregates over a sliding frame are computed anew for each frame.

**Tests.** The tests that a frame forgets its rows, in `tests/sql/test_window_frames.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
