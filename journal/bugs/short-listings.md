# A folder's listing left out what it could not look at, and a pipe was an empty file

**Showed.** One EIO from `stat`, a partition folder of mode 644 or a broken link cost a query some of its rows, with exit
code 0. A table on `/dev/stdin` had no rows, so a `COPY` of it emptied its target. Files named like `x#1` were skipped.

**Cause.** Folders were listed by the `object_store` library, which takes any error of `stat` for a file that is gone, drops
whatever is not a regular file, and gives the size 0 for a pipe that is named directly.

**Fix.** `storage/src/disk.rs` walks folders and opens files itself. Any error ends the listing. "Not found" means absent only
in a log, in an output or for a hidden name: an input's file that vanishes meanwhile is an error that may pass. A pipe, a device
or a broken or circular link is listed, cannot be opened, and fails a table that would include it. So does a name like `x#1`,
which may be an unfinished upload, unless the location itself has the `#`. An empty folder gets a note.

**Cost.** Those refusals. A listing also has a limit now, of 4,000,000 files, where it could fill the coordinator's memory.

**Tests.** In `tests/input/test_listings.py`, those of pipes, links, uploads and files that cannot be looked at. The limit is tested
in `storage/src/list.rs`.

**Found by** the outside review of 63ed452, which gave the first cases.
