# A scan skipped a row whose cast gave a negative zero

**Showed.** `WHERE f::FLOAT IN (0, 1, 2, 3, 4)` lost the row in which the double `f` was -1e-60, if the scan read wide columns too.

**Cause.** A scan first tests its predicate on the predicate's own columns, to read less of the others. It makes their floats
canonical, but the cast then made a -0.0 anew, and `IN` compares bits.

**Fix.** A condition with a cast to a narrower float is not used to skip anything.

**Cost.** Such a condition skips no files, row groups or pages.

**Tests.** `test_a_cast_that_gives_a_negative_zero_costs_no_row` in `tests/input/test_selective_scans.py`.

**Found by** reviewing and testing the engine after 63ed452.
