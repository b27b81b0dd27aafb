# Quotients that had been made whole were refused

**Showed.** `trunc(x / y) * rate`, `avg(datediff('day', d, d + c / 10))` and a join of `c / 10` with a subquery's `floor(c / 10)` were refused.
31fb1c37 answered them.

**Cause.** [The wider check](quotients-passed-as-fractions.md) let `trunc` and dates pass a fraction on, and took any column of doubles for fractions.

**Fix.** A fraction ends at `trunc`, `round` and a date. A compared column is traced to its values, to see if they are whole.

**Since 0.2.0** no use of [a quotient](../quotients-of-integers.md) is guessed at, and `tests/sql/test_quotients.py` tests that rule.

**Found by** independent testing of the fixes to SQL, at 81c1925e.
