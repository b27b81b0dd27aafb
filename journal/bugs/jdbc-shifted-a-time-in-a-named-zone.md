# JDBC shifted a time in a named zone

**Found** by independent testing of the clients and connectors, at 31fb1c37.

**Showed** as `getTimestamp` being 18 hours off for Tokyo, although Java's zone was UTC.

**Cause.** The driver mishandles a column in any zone but UTC.

**Fix.** A client in Java is sent the same instants in UTC.

**Cost.** Java does not learn the column's zone.

**Tests.** `test_jdbc_gets_the_instant_of_a_time_in_a_named_zone`.
