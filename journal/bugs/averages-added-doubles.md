# An average of integers or long decimals added doubles

**Showed.** The average of the greatest `BIGINT`, the least and 256 was not 85. An average of many times in milliseconds differed in its
last digits between runs.

**Cause.** DataFusion's `avg` makes a double of each value. Our own averaging of a decimal's digits was exact only up to a sum of 2^53.

**Fix.** The average of integers or decimals is their exact sum, divided once by their count.

**Cost.** Each value is added in 128 bits, and counted apart. A sum of decimals that needs over 38 digits fails the job, as `sum` does.

**Tests.** `test_an_average_of_exact_numbers_is_not_rounded_on_the_way`, in `tests/sql/test_corners.py`.

**Found by** reviewing and testing the engine after 63ed452.
