# A checkpoint hid another program's vacuum

**Showed** as an unreadable table after a `RESTORE` gave 0. Spark writes a checkpoint for each tenth version, also if that is a `VACUUM START`.

**Cause.** [The wait for such a vacuum](a-commit-did-not-wait-for-anothers-vacuum.md) searched only the commits after the last checkpoint.

**Fix, in part.** The checkpoint's own commit is searched too, at the cost of two requests while that is under 10 minutes old.

**Still open** if a third writer commits during the vacuum, and that version gets the checkpoint. To search all commits of the last 10 minutes would close it, but on a busy table costs hundreds of requests in each try of each commit. That was not built.

**Test.** `test_a_restore_waits_for_a_vacuum_whose_start_has_a_checkpoint`, whose second case is expected to fail.

**Found by** independent testing of the fixes to tables, after 50d8d599.
