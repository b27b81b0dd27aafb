# A window frame was measured along another call's order

**Showed.** A sliding sum became a running total when another window repeated the partition's key in its ORDER BY.

**Cause.** DataFusion puts calls in one operator if one sort serves them, and we gave them all the longest order.

**Fix.** Such an operator is taken apart, and the stage planner refuses one whose calls differ.

**Cost.** Those rare queries sort twice.

**Tests.** The first two tests of `tests/sql/test_window_frames.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
