# A `FLOAT` rounded the amount beside it

**Showed.** 4461221.01 + `0::FLOAT` is 4461221.0, although the guide said that both become doubles. `n * 1000.0 * a_float` was a double until
[the first product became a decimal](a-constant-made-a-double-of-an-amount.md), and is now rounded so too.

**Cause.** Our coercion makes doubles of them in `coalesce` and the like, but leaves arithmetic to DataFusion, which chooses `FLOAT`.

**Fix.** The type stays `FLOAT`, but the job fails if that would change a digit of the exact number. A plain constant may still be rounded.

**Cost.** A job with such amounts, from about 131,072.01 or 16,777,217 up, now needs a cast. The result itself still has a `FLOAT`'s seven digits.

**What failed.** Two fixes were undone.

- Doubles for all such arithmetic passed the tests, but `0.1::FLOAT * 3` became 0.30000000447034836, and each such result had another type than in DuckDB.
  A `COPY` of `price * a_float` to the table that the same script had made failed, since its doubles did not fit the `FLOAT` column.
- Doubles only beside a whole constant such as `1000.0` made the type depend on a parameter's value, as the testing of that fix found. A nightly append
  worked with 2.5 and failed with 2.0, and `ceil(n * 10.0 * f)` was no longer DuckDB's.

**Test.** `test_an_amount_that_a_float_would_round_fails_unless_that_is_cast` in `tests/sql/test_implied_casts.py`.

**Found by** the testing of an analyst's work, comparing releases.
