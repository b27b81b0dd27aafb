# A coordinator deleted a user's files under `--state`

**Showed** with `--state .` in a project that keeps its scripts in `jobs/`: those older than `--retention` were deleted.

**Cause.** The history took every name in `jobs/` for an ended job, and every name in `rows/` that starts with a number for a
job's rows. It overwrote `events/ID` and `results/ID` unseen, and the sweep for temporary files went through every folder.

**Fix.** A job's file is replaced or deleted only if its content is what the history writes there, and a part of rows only if
its whole name is one that a worker gives. The sweep looks only in the coordinator's own folders, and not below them.

**Cost.** One more read for each file that is archived or expires. A damaged file of ours is never deleted. A job whose id is
the name of a user's file in `events/` or `results/` loses its events or rows when it is archived, with a warning in the log.

**Tests.** `test_a_coordinator_touches_no_file_that_it_did_not_write` in `tests/commit/test_cleanup.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
