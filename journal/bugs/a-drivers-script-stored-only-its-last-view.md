# A driver's script stored only its last view

**Found** by independent testing of the clients and connectors, at 31fb1c37.

**Showed** with ADBC's `executescript` and two `CREATE VIEW`s.

**Cause.** A view before another statement is its script's own.

**Fix.** An update that ends in a view or a function, and has another before it, is refused. Running each in turn would make one call several commits.

**Cost.** Each is sent by itself. `run` and a driver's query still take the earlier ones for declarations, since files of those are shared between jobs.

**Tests.** `test_a_script_of_two_views_does_not_store_only_the_last`.
