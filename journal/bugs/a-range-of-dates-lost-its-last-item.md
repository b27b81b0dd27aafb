# A range of dates lost its last item

**Showed.** `range(DATE '2020-01-01', DATE '2020-12-31', INTERVAL 1 MONTH)` as a list had no December. So it was whenever no step landed on the
end, backwards too. `range` in `FROM`, and of timestamps, was right.

**Cause.** DataFusion leaves out the end by stopping a whole step before it.

**Fix.** Our `range`, in `crates/functions/src/series.rs`, is for dates `generate_series` up to the day before the end, or the day after it for a
step back.

**Cost.** None.

**Test.** `test_a_range_of_dates_keeps_its_last_item` in `tests/sql/test_corners.py`.

**Found by** the testing of the fixes to SQL.
