# Equal values had a standard deviation

**Showed.** With every price 19.99, `HAVING stddev(price) = 0` kept 40 of 50 groups. So `x / nullif(stddev(x), 0)` was huge, and not NULL.

**Cause.** DataFusion merges two means by weighing each, which rounds even if they are equal. The next part then differed from the mean.

**Fix.** The variances use the accumulator of `corr`, which moves a mean by a share of the difference.

**Cost.** A group's state takes 48 bytes in memory, where it took 24. What is shuffled is the same.

**Tests.** `test_equal_values_have_no_spread_however_they_are_split`, in `tests/sql/test_corners.py`.

**Found by** reviewing and testing the engine after 63ed452.
