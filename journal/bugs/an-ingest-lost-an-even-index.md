# An ingest lost an index of evenly spaced ids

**Found** by independent testing of the clients, at 31fb1c37.

**Showed** as a table without `id`, after `adbc_ingest` of `frame.set_index("id")`.

**Cause.** pandas sends such an index only as a range in the schema's metadata, which we did not read.

**Fix.** It is refused. Making a column of the range was rejected: the note outlasts a sort of the Arrow table, and would then give rows the wrong ids.

**Cost.** The user calls `reset_index()`.

**Tests.** `test_an_ingest_keeps_a_named_index_of_consecutive_ids`.
