# Quotients were compared with fractions

**Showed.** `rate BETWEEN 0 AND x / y`, `rate IN (x / y, 1)`, `IN` or `ANY` with a subquery, and `CASE x / y WHEN 0.25` missed rows.

**Cause.** Each form of comparison had a check of its own. Some looked one way only, and some were missing.

**Fix.** One check takes the operands of any comparison from where coercion takes them, and looks both ways. A subquery's column is an operand too.

**Since 0.2.0** no use of [a quotient](../quotients-of-integers.md) is guessed at, and `tests/sql/test_quotients.py` tests that rule.

**Found by** independent testing of the fixes to SQL, at 81c1925e.
