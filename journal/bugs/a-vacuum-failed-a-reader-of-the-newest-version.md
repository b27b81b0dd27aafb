# A plain `VACUUM` failed another program's reader of the newest version

**Showed** as "Required field version is missing" from `deltalake`, in 4 of 4,713 opens beside a loop of edits and vacuums.

**Cause.** [Erasing from the log](../erasing-from-a-log.md) rewrote the newest checkpoint. The wrong guess was that keeping its size is enough: `deltalake` opens it anew for each range, and the offsets had moved.

**Fix.** Without `FORCE`, a checkpoint is rewritten only once a later one is an hour old. To write a new checkpoint and wait a little would spare only quick readers.

**Cost.** Values stay in the newest checkpoint until then, which on an idle table is long. And the first commit with bounds no longer tells how far back work is left, so a `VACUUM` in a folder reads every old checkpoint.

**Tests.** `test_deltalake_reads_a_table_while_a_plain_vacuum_runs`, `test_a_plain_vacuum_erases_from_a_checkpoint_once_readers_have_left_it`.

**Found by** independent testing of the fixes to tables, after 50d8d599.
