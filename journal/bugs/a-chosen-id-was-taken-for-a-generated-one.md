# An export ran again if its id looked generated

**Showed** with a `--job-id` of 20 hex digits that began with a letter, as three in eight cut hashes do. The second run replaced a newer file. An
export with a truly generated id waited for ever once an older `--state` was restored.

**Cause.** The verdict was deleted if the id's spelling suggested that nobody would ask again. But a restored coordinator asks, and so does a client
that got 75.

**Fix.** It is deleted only if the submission says that its id is new, and only without a cluster, on a disk.

**Cost.** A cluster's export always leaves its hidden folder.

**Tests.** `test_an_id_that_is_a_short_hash_exports_once`, `test_an_export_whose_id_is_a_short_hash_is_made_once`,
`test_an_export_that_has_since_committed_succeeds_on_a_restored_state`.

**Found by** independent testing of the clients, their record and operations, at 31fb1c37.
