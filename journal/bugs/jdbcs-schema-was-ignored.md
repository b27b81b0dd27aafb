# JDBC's schema was ignored

**Found** by independent testing of the clients, at 27b68234.

**Showed** as `public.t` emptied by `DELETE FROM t`, on a connection whose URL had `schema=staging`.

**Cause.** The driver sends the keys that it does not know as headers, and the server read only its own.

**Fix.** A header by which other systems choose a schema or a database is refused, unless it names the one in force.

**Open.** `Connection.setSchema` is still ignored, as is `setReadOnly`. A recording server gets the same calls with them as without, so no server can mend that.

**Tests.** `test_a_jdbc_url_with_another_schema_is_refused`, `test_jdbc_sends_nothing_for_a_connections_schema_or_for_being_read_only`. `test_jdbcs_set_schema_is_obeyed_or_fails` is expected to fail.
