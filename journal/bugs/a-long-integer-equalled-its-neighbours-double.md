# A long integer equalled its neighbour's double

**Showed.** 9007199254740993 joined the double 9007199254740992.

**Cause.** The integer became the nearest double, as in DuckDB, PostgreSQL and Spark.

**Fix.** The float becomes a decimal that compares with every integer as it does, so the comparison is still the key of a join. Beside a constant of
up to 15 digits nothing is needed.

**Cost.** Such keys are twice as wide, and a scan skips nothing by the float's side. Constraints still round, as Spark does.
The items of lists, as in `list_contains`, are compared in the same way.

**Tests.** `test_a_long_integer_is_compared_exactly_with_a_double` in `tests/sql/test_exact_numbers.py`.

**Found by** reading the guides of 31fb1c37 against its promises.
