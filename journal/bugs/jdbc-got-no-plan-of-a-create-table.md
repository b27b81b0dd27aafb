# JDBC got no plan of a CREATE TABLE

**Found** by independent testing of the clients and connectors, at 31fb1c37.

**Showed** as an exception from `executeQuery`.

**Cause.** Every statement on the catalog was described as having no rows, even after `EXPLAIN`.

**Fix.** It then has the plan's columns.

**Cost.** None.

**Tests.** `test_jdbc_gets_the_plan_of_a_create_table`.
