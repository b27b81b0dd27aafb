# A bound UUID matched no ingested one

**Found** by independent testing of the clients, at 31fb1c37.

**Showed** as a `DELETE ... WHERE id <> ?` that took the row to keep.

**Cause.** A frame's UUID becomes text, but a bound one stayed 16 bytes.

**Fix.** A bound value of an extension type is converted as a frame's is.

**Cost.** Extension types that a frame may not have are refused as values too.

**Tests.** `test_a_bound_uuid_finds_the_uuid_that_was_ingested`.
