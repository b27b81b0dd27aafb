# JDBC stores a date as a number

**Found** by independent testing of [the fix](jdbc-could-not-store-a-bound-number.md) in d1a84f89, which caused it.

**Shows** as 20823 in an `INT` column after `setDate` with 2027-01-05. A timestamp becomes its milliseconds.

**Cause.** Where a number is asked for, the driver also takes a date, and sends its days. The server gets the same bytes as for `setInt(20823)`.

**Still open.** No server can tell the two apart. Undoing the fix would refuse every bound number in an `INSERT` again, which is everyday use, while this takes a wrong setter.

**Test.** Expected to fail: `test_jdbc_does_not_store_a_bound_date_as_a_number`.
