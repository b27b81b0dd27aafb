# Shuffle indexes are kept in memory only while there is room

Written afterwards, from the code and from f1e31b2. No figures were recorded for this change.

**Problem.** A worker kept the index of every output that it held, and the report of the task that made it. Both grow
with the outputs, an index also with its buckets and runs, and neither was counted against `--memory`.

**Choice.** The [block store](../crates/worker/src/block_store.rs) has a 32nd of `--memory` for them, first come first served. An
output that finds no room keeps only its digest and its size.

- Its index is read from the end of its file for each request, on a thread that may wait for the disk. The digest is
  compared each time, so a file that was damaged since is reported as corrupt.
- The same commit made the index on disk the very tables that a look-up uses, so loading one is a copy. Before, the
  [bitmap](shuffle-transport.md#tiny-shares) was built from a list of buckets.
- Its report is wanted only if the task runs here again and gives other bytes. Without it that attempt fails, and is
  retried.

Nothing is evicted, and an output that found no room does not get it later. So a long job's first outputs stay quick and
its last pay a read for each request. A cache would share the room better; none was built or measured.
