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

## Later: idle indexes give way

Once [the lineage stayed on small disks](shuffles-on-a-lean-fleet.md), first come first served was the wrong way round. At 40 TB on 178 workers an index has 268 KB, a worker
has 110 MB for them, and it holds about 400 outputs of the two large shuffles. So the scan's, which only a loss would read, would have kept out the last of the join's and all of the window's.

Now, when under an eighth of the room is left, [an index](../crates/worker/src/kept_index.rs) that has not been used for 10 s is forgotten, and one that is read from its file is kept if there is room.
Least recently used was not taken: homes go round a stage's outputs in turn, which is its worst case. The gain was not measured by itself.
