# A `FLOAT` rounded the amount beside it

**Showed.** 4461221.01 + `0::FLOAT` is 4461221.0, although the guide said that both become doubles. `n * 1000.0 * a_float` was a double until
[the first product became a decimal](a-constant-made-a-double-of-an-amount.md), and is now rounded so too.

**Cause.** Our coercion makes doubles of them in `coalesce` and the like, but leaves arithmetic to DataFusion, which chooses `FLOAT`.

**Open.** No fix was tried. DuckDB gives the same digits, so doubles would part our answers from its own. They would also change the type of each such column
that a `COPY` appends to an existing table. The guide now says what happens.

**Tests.** `test_an_amount_keeps_its_cents_beside_a_float` in `tests/test_implied_casts.py` is expected to fail.

**Found by** the tester of an analyst's work, comparing releases.
