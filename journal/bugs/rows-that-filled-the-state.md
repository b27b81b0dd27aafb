# A query's rows filled --state, and its tasks never ended

**Showed.** A `SELECT *` without a LIMIT filled the disk and kept its slots for ever. Once cancelled, it kept the disk
full for a week.

**Cause.** Nothing limited the rows, and only their age deleted them. The coordinator answered any error of storage as a
standby does, so the worker tried again without end.

**Fix.** `room.rs` lets a query take no more than it leaves, apart from a reserve for the job log, and fails it
otherwise. Any other error fails the attempt, which frees its slot. The rows of a failed or cancelled query are deleted
before it is archived. Rows that are still being written count too, or queries that write at once would all be given the same room.

**Cost.** A result can be only half as large as the free room. A quota that `statvfs` does not show is not foreseen: the
query then fails after a minute of errors.

**Tests.** The tests of `--state` in `tests/sharing/test_containment.py`, and the one in `room.rs`.

**Found by** the outside review of 63ed452, which gave the first cases.
