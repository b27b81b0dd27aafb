# A driver's script stored only its last view

**Found** by independent testing of the clients and connectors, at 31fb1c37.

**Showed** with ADBC's `executescript` and two `CREATE VIEW`s.

**Cause.** A view before another statement is its script's own.

**Fix.** A script that has a view or a function before another at its end, or before a `GRANT`, `REVOKE`, `ALTER` or `DROP`, is refused.
The first fix looked only at updates that end in a definition. Testing at 50d8d599 showed the same through `execute`, and before a `GRANT`. Running each in turn would make one call several commits.

**Cost.** Each is sent by itself. `run`, and a driver's script that ends in a query or a write of rows, still take the earlier ones for declarations, since files of those are shared between jobs.

**Tests.** `test_a_script_of_two_views_does_not_store_only_the_last`, `test_a_view_that_no_query_follows_is_not_silently_left_unstored`.
