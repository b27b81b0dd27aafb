# JDBC could not store a bound number

**Found** by independent testing of the clients, at 27b68234.

**Showed** as "Binding value of type INTEGER is not yet supported for expected Arrow type Utf8" for `INSERT INTO t VALUES (?)` or `UPDATE t SET n = ?`. Text was then refused for the column.

**Cause.** A parameter got its type only from its neighbours in the query, and not from the column that it goes to. Without one the driver is asked for text.

**Fix.** A placeholder that is stored as it is takes its column's type, if that is a number, a truth or bytes. For an integer the driver is asked for a double, so a fraction fails and is not cut.

**Cost.** An integer of 2^53 or more still needs text in a cast. Dates and times stay text, as in 31fb1c37, so `setDate` and `setTimestamp` are still refused there: no type lets the driver take
both kinds, and it would cut a time to milliseconds.

**Tests.** `test_jdbc_stores_bound_numbers_truths_and_bytes`, `test_jdbc_stores_no_number_that_is_only_close_to_the_bound_one`. `test_jdbc_stores_a_bound_date` is expected to fail.
