# A block of another output passed its checksum

**Showed.** A worker's disk gave one shuffle file's bytes for another's, as after a misdirected write. The job committed 2006 for 2005,
with exit 0.

**Cause.** A block's checksum lies beside the block, and says nothing of its file or its place. The holder sent the digest that it
remembered. Fetched input on disk, spills and saved outputs had the same gap. Nobody compared the index of a file that had just been
written with its writer's digest, either.

**Fix.** The index, whose hash is the digest, has a running hash of the checksums at the end of each bucket. Whoever reads a span off a
disk or a store walks its blocks' headers and must arrive at that hash. The receiver still checks the bytes against the headers.
Fetched input keeps the same hash for each entry of its own index. Seeding the checksum with the task's id was the first idea. It was
not built, since it would not tell two versions of one task apart, nor two clusters' jobs of one number, nor two places in one file.

**Cost.** An index takes 8 bytes for each bucket of a run, where it took 4, so a worker keeps half as many in memory and reads the rest
from disk. Each header is read once more.

**Tests.** `test_a_shuffle_file_that_holds_another_outputs_bytes_is_noticed` in `tests/recovery/test_misplaced_blocks.py`,
`test_only_a_damaged_saved_output_is_redone` with blocks in other places,
`prefetched_blocks_that_have_changed_places_are_fetched_again` and `a_span_takes_only_its_own_blocks_in_their_order`. A spill's file is
unlinked at once, and has only the last of those.

**Found by** independent testing of recovery, at 31fb1c37.
