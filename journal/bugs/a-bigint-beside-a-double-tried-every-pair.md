# A BIGINT beside a double tried every pair

**Showed.** A join on `a = b OR (a IS NULL AND b IS NULL)`, or an `EXISTS` with an inequality, took quadratic time.

**Cause.** [The exact comparison](a-long-integer-equalled-its-neighbours-double.md) wraps the double in a function that two rules did not see through.

**Fix.** Both now know that it keeps NULLs and order.

**Test.** `test_a_bigint_beside_a_double_does_not_try_every_pair`.

**Found by** independent testing of the fixes in 0eefcb39.
