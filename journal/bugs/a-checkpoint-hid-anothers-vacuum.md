# A checkpoint hid another program's vacuum

**Showed** as an unreadable table after a `RESTORE` gave 0. Spark writes a checkpoint for each tenth version, also if that is a `VACUUM START`.

**Cause.** [The wait for such a vacuum](a-commit-did-not-wait-for-anothers-vacuum.md) searched only the commits after the last checkpoint.

**Fix.** The search goes on behind the checkpoint. A vacuum chooses its files before it starts, so it ends at the first commit that is older than the job's oldest file, or than 10 minutes.
A later try does not search the same versions again.

The first fix searched only the checkpoint's own commit, and missed a vacuum during which a third writer's version got the checkpoint. We had wrongly guessed that going further would cost
hundreds of requests in each try of each commit.

**Cost.** While the last checkpoint is under 10 minutes old, a commit asks once more for each of its files. It also makes up to two requests for each version between its oldest file and that checkpoint.

**Tests.** `test_a_restore_waits_for_a_vacuum_whose_start_has_a_checkpoint` and the two after it.

**Found by** independent testing of the fixes to tables, after 50d8d599.
