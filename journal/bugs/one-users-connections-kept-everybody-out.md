# One user's idle connections kept everybody out

**Showed.** A user who left 1,500 connections open kept out the nightly job, the admin and new workers, and the standby did not take over.

**Cause.** A connection that had shown a token was not counted. Once descriptors ran short, each newcomer was dropped before its token was seen.

**Fix.** When they run short, the coordinator closes the oldest connections of whoever has most, down to four. A fixed limit for each user would
have refused honest crowds while there was room.

**Cost.** Such a connection may be in use. `reweave run` connects again, but a driver's query is cancelled.

**Test.** `test_one_users_idle_connections_keep_out_neither_other_users_nor_workers`.

**Found by** the testing of the operator's commands.
