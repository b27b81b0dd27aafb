# A new `TIMESTAMP` column closed its table to every reader

**Showed** on a table of `deltalake` with the protocol (2, 7): `ADD COLUMN` gave 75, and no version could be opened again.

**Cause.** `Protocol::require` listed `columnMapping` for readers whenever the reader version was 2, though the writers' list lacked it. Nothing checked the result.

**Fix.** Readers list it only if writers do. And each header that a write changes must pass the library's own checks, when the job is prepared and again at its commit.

**Cost.** None. A table that was already closed must have `columnMapping` struck from that commit's `readerFeatures` by hand.

**Tests.** `test_adding_a_timestamp_column_leaves_the_table_readable`.

**Found by** independent testing of the edits, at 31fb1c37.
