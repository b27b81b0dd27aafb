# A constant made a double of an amount

**Showed.** `pieces * 5.00 + price` was 97.00999999999999, where `pieces * 5.01 + price` was exact, so `=` missed rows and a rounded tax was a cent
off. So was `price * CASE WHEN c THEN 0.15 ELSE NULL END`, and a rate in `coalesce` or `least`.

**Cause.** Beside an integer, a constant without a fraction stayed a double on purpose, for `items * 1.0`. That is exact by itself, but makes a double
of the next decimal. And a choice among constants was known only as a `CASE` without a written NULL.

**Fix.** Only the factor `1.0` still asks for a double, and `1.00` does not. `digits_of` passes over NULLs, and knows `coalesce`, `nullif`, `greatest` and `least`.
Making a decimal of `items * 1.0` too was tried, and undone: a recursion that starts so and compounds the value then failed.

**Cost.** `items * 100.0` and `items + 0.0` are now decimals, as in DuckDB, and so is a column that a `COPY` writes from one. A quotient of them is still
a double. A constant that has become a column is still a double, which the guide now says.

**Tests.** `test_a_constant_keeps_an_amount_exact_however_it_is_written` in `tests/sql/test_implied_casts.py`.

**Found by** the testing of SQL, comparing an analyst's queries with DuckDB.
