# A FLOAT column rounded the other uses of a bound number

**Found** by independent testing of [the fix](jdbc-could-not-store-a-bound-number.md) in d1a84f89, which caused it.

**Showed** as 123456792 in a `BIGINT`, after JDBC's `setLong(123456789)` for a parameter that also went to a `FLOAT` column.

**Cause.** The parameter took the type of the last column that stored it, and the driver converted the value to that.

**Fix.** A `FLOAT` column asks for a double, and no double displaces another column's type.

**Cost.** A double with more digits than the column holds is refused, as in any other write. `setFloat` is not.

**Test.** `test_a_float_column_does_not_round_the_other_uses_of_a_bound_number`.
