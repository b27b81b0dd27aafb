# A parameter in brackets lost digits in a cast

**Showed.** `($1)::NUMERIC`, `CAST(($1) AS NUMERIC)` and `($1)::FLOAT` stored a rounded value, where `$1::NUMERIC` is refused.

**Cause.** The search for such casts used to pass any closing bracket, and so took `(3 * $1)::NUMERIC` for one. The fix of that passed none.

**Fix.** The search goes outwards from the parameter, through pairs of brackets, signs and other casts. So it also finds `CAST(-$1 AS NUMERIC)` and `$1::TEXT::NUMERIC`.

**Cost.** It goes by tokens, so it refuses a long value in `round($1)::NUMERIC` or `$1::INT::NUMERIC` too. Give the cast a size.

**Tests.** `test_no_bracket_sign_or_other_cast_hides_a_cast_that_loses_digits`.

**Found by** the tester of the latest fixes.
