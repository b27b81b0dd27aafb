# Casts that the script did not write lost a part of the value

**Showed.** `payload ->> 'amount' > 0` was false for 0.40. `price = 129.94 + 0.01` missed 129.95. The greatest of 10 and 9 was 9
beside a `'0'` in a CASE. `array_length(l) // 2` had a fraction. One date in the year 9999 failed `now() BETWEEN a AND b`.
`list_contains([0.5], k * 0.5)` and some products of `coalesce` or CASE were refused or overflowed.

**Cause.** DataFusion's coercion chose the types: an integer for text, 15 places for a double, nanoseconds for a date. We
mended its choices in four places, each for a few forms. Those before coercion saw a CASE or a UNION with the type of its first
branch, and those after it could not tell an implied cast from a written one.

**Fix.** `dialect/coercion` walks the plan from its leaves and takes turns with DataFusion's coercion, so it sees final types and
knows which casts are its own. One table of rules serves every place where values meet. A cast that could still lose something
checks each value. Decimals become the nearest double, and a literal that a double would change is a decimal. VALUES and recursive
queries are coerced while they are planned, so their written casts are marked first. The four earlier patches are gone.

**Cost.** A join of text to an integer or a date compares decimals or timestamps, and so gets no runtime filter on those keys.
`coalesce(text, 0)` fails for a fraction, and so does a recursive query whose first round is an integer. A CASE of a number and a
text column is refused. `now()` has microseconds, and `array_length` and its like are signed. Arithmetic of an unsigned 64-bit
column fails outside the range of 64 bits, where it was done in decimals. Still open: a column of nanoseconds cannot share a result
with a column that has the year 9999.

**Tests.** `tests/sql/test_implied_casts.py`, from `test_a_comparison_rounds_neither_side` to
`test_values_of_different_types_meet_without_a_loss`.

**Found by attacking the fix.** A checked cast of a map panicked, since DataFusion cannot make a default value of one. Casts of long
integers and doubles to `FLOAT`, and of text to a timestamp of seconds or milliseconds, were not checked, which showed in recursive queries and
`map_extract`. So a recursive query whose first round is a `FLOAT` now fails for a double that this cannot hold.
The default of `lag` was cut to fit a coarse timestamp or a `FLOAT`. See `test_a_function_is_right_in_its_corners` and
`test_what_would_be_bent_to_fit_is_an_error`.

**Found by** the outside review of 63ed452, which gave the first cases.
