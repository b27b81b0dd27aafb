# Sums and averages of durations and intervals wrapped around

**Showed.** Over 236,000 trips of one day each, in files as pandas writes them, `avg(stop - start)` was 2 hours and 17 minutes. The average time
until the year 9999 was negative. `sum(n * INTERVAL '1 hour')` was a tenth of the total.

**Cause.** DataFusion adds durations, and each field of an interval, in integers that wrap. Nanoseconds do so at 292 years. Our exact
`sum` took only integers and decimals.

**Fix.** Both are computed from exact sums of their ticks or fields, as the average of integers is. An average is rounded to the nearest tick.
Hours that an interval cannot hold become days.

**Cost.** Each value is added in 128 bits, and an interval takes three sums. An average of 30 million differences took 1.1 s of CPU, up from 0.85.
A sum of nanoseconds beyond 292 years fails the job, and
the error says to write `sum(epoch(x))`.

**Tests.** `test_a_total_of_spans_does_not_wrap_around` and `test_a_sum_of_nanoseconds_that_does_not_fit_is_an_error`, in
`tests/sql/test_corners.py`.

**Found by** reviewing and testing the engine after 63ed452.
