# Quotients were stored as fractions beside other rows, or nested

**Showed.** `VALUES (1 / 4), (0.25)`, a `UNION ALL` of `late / total` and a rate, and a quotient for a `DOUBLE[]` or a struct's `DOUBLE` stored 0.0.

**Cause.** The check saw only the casts of expressions, and only those of plain numbers.

**Fix.** Operators that give values one type are checked too: `UNION`, `VALUES`, and the keys of a join or an `EXCEPT`. A cast is followed into lists
and structs, field by field.

**Cost.** Such a `UNION` needs `//` even if whole numbers were meant.

**What failed.** Looking for the writer's quotients in the analyzed plan found none, and let even the plain ones through. So the cast is still added
before the analysis.

**Since 0.2.0** no use of [a quotient](../quotients-of-integers.md) is guessed at, and `tests/sql/test_quotients.py` tests that rule.

**Found by** independent testing of the fixes to SQL, at 81c1925e.
