# A padded `CHAR(n)` got past its constraint

**Showed.** On a `char(3)`, `CASE code WHEN 'UK' THEN n > 0 ELSE true END` took `('UK', -1)`, and `code <> upper('uk')` took `'UK'`. 31fb1c37 refused
both.

**Cause.** The fix that pads a `CHAR(n)` took the padding off only in a written comparison with a bare literal.

**Fix.** Each `WHEN` of a simple `CASE` is a comparison, and any text that uses no column is a constant. That follows Spark's rule, but was not run in
Spark.

**Tests.** `test_a_constraint_on_a_char_holds_however_its_comparison_is_spelled`, in `tests/output/test_sparks_rules.py`.

**Found by** independent testing of the fixes to SQL, at 81c1925e.
