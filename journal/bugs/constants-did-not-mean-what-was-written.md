# Constants did not mean what was written

**Showed.** `-INTERVAL '1 day 2 hours'` was minus 22 hours. `0.1 + 0.2 = 0.3` was false, `floor(0.29 * 100)` was 28, and
`round(1.005, 2)` was 1. A constant list with -0.0 did not contain 0, though a column did. A bound `timedelta` or fixed binary failed,
and so did `INTERVAL ? DAY`, whose brackets the parser took for a precision, and a row such as `(a + 1, b)`.

**Cause.** DataFusion puts the minus before the interval's text. Literals with a point are doubles. Only plain floats among constants were
made canonical. Parameters were written as text that Arrow does not read.

**Fix.** The minus applies to the interval's value. Sums, products and remainders of literals of up to 15 digits are computed exactly, and
then become the nearest double. The parameters are written as a count and as bytes. That changed a name inside a `ROLLUP`, so
rewrites now keep the name of each key of a grouping set.

**Cost.** `round` of a literal is a decimal.

**Tests.** `test_a_constant_means_what_is_written` in `tests/sql/test_corners.py`, and
`test_a_parameter_may_be_a_duration_or_bytes_of_a_fixed_length` in `tests/clients/test_flight.py`.

**Found by a second attack.** `-(0.1) + 0.3` was computed in doubles, and so was `id % 10.0`, which gave a long integer another remainder.

**Found by** reviewing and testing the engine after 63ed452.
