# A `FLOAT` rounded the amount beside it

**Showed.** 4461221.01 + `0::FLOAT` is 4461221.0, although the guide said that both become doubles. `n * 1000.0 * a_float` was a double until
[the first product became a decimal](a-constant-made-a-double-of-an-amount.md), and was then rounded so too.

**Cause.** Our coercion makes doubles of them in `coalesce` and the like, but leaves arithmetic to DataFusion, which chooses `FLOAT`.

**Fix.** A `FLOAT` becomes a double beside arithmetic that has a whole constant such as `1000.0`. That gives `n * 1000.0 * a_float` the type and the digits
that it had before.

**Still open.** Any other decimal or integer is rounded, and so is `n * 1000.0` once it is a column of a subquery. We tried doubles for all of them, and undid it.
The expected failures passed, but `0.1::FLOAT * 3` became 0.30000000447034836, and each such result had another type than in DuckDB. A `COPY` of `price * a_float`
to the table that the same script had made failed, since its doubles did not fit the `FLOAT` column.

**Cost.** `n * 2.0 * a_float` is a double again, where DuckDB has a `FLOAT`.

**Tests.** `test_a_whole_constant_keeps_its_digits_beside_a_float` and, expected to fail, `test_an_amount_keeps_its_cents_beside_a_float`, in
`tests/test_implied_casts.py`.

**Found by** the tester of an analyst's work, comparing releases.
