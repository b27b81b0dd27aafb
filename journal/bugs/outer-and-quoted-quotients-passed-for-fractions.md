# More quotients passed for fractions

**Showed.** A quotient of integers was not refused as an outer column, beside `'0.2'`, or in `floor(late / total * 100)`.

**Cause.** The check followed no outer column, took text for no fraction, and trusted every `floor`.

**Fix.** It looks at all three. A quotient that is a key of `GROUP BY` is refused where that very column is rounded, cast to a fraction or compared with one.
In other uses, such as `avg`, it counts as a bucket, since histograms do that.

**Since 0.2.0** no use of [a quotient](../quotients-of-integers.md) is guessed at, and `tests/sql/test_quotients.py` tests that rule.

**Found by** independent testing of answers in plain use, at 50d8d599.
