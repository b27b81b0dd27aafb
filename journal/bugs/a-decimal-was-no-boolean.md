# A decimal could not be cast to a boolean

**Showed.** `(n * 2.0)::BOOLEAN` failed the job, once [such a product had become a decimal](a-constant-made-a-double-of-an-amount.md). So did any decimal column.

**Cause.** Arrow has no such cast.

**Fix.** The decimal becomes a double first, which is zero only if it was.

**Cost.** None.

**Open.** A decimal is still refused as the test of a `CASE`, where no cast is written (`test_rarer_mixes_of_types_are_answered`).

**Tests.** Those with `BOOLEAN` in `test_queries`, in `tests/sql/test_dialect.py`.

**Found by** the testing of an analyst's work, comparing releases.
