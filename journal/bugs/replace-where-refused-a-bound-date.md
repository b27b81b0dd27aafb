# REPLACE WHERE refused a bound date

**Found** by trying a lead from the testing of the clients, at 50d8d599.

**Showed** as `it calls arrow_cast`, for `REPLACE WHERE day = ?`.

**Cause.** A bound value is written into the script by that function, which such a condition may not call.

**Fix.** A date is written as a plain `CAST`. Other types, but for text and `BIGINT`, are still refused there: bind those as text.

**Cost.** A selected date parameter without an alias may get another column name.

**Tests.** `test_a_bound_date_names_the_partition_to_replace`.
