# JDBC shifts times by Java's zone

**Found** by the testing of the clients, before 31fb1c37.

**Shows** as another instant from `getTimestamp`, unless Java's zone is UTC. It is open.

**Cause.** The driver takes the clock time in UTC for one in Java's zone.

**Why no server can mend it.** The server is not told that zone, and the same bytes are right for a client in UTC. No fix was tried.

**Tests.** `test_jdbc_gets_the_same_instant_in_any_zone_of_javas` is expected to fail.
