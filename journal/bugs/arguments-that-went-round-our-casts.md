# The bounds of a series and the default of `lag` went round our casts

**Showed.** `FROM generate_series(TIMESTAMP '2027-01-01 9:00', ...)` and `range(length(s))` were refused, and so was a series from a date to
`now()`. `range(2.6::BIGINT)` had two rows, and a sum in a bound wrapped around. As a default of `lag`, `'90'` was 90 months, and `[1.5]` was `[1]`.

**Cause.** A table function's arguments were folded by DataFusion's simplifier, before any of our passes. `lag` cast its default itself.

**Fix.** Each argument of a series is planned as a query of its own, and the bounds get one type. The default of `lag` is cast as any
other value is.

**Cost.** One more run of the optimizer for each such argument.

**Tests.** `test_the_arguments_of_a_series_mean_what_they_do_elsewhere`, `test_a_column_keeps_its_digits` and
`test_what_would_be_wrong_is_an_error`, in `tests/sql/test_corners.py`.

**Found by** reviewing and testing the engine after 63ed452.
