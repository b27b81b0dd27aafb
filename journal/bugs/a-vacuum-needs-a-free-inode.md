# A VACUUM needed a free inode

**Showed.** In a warehouse with no inode left, `VACUUM` failed after a minute, although it had 20 files to delete.

**Cause.** It made files before it deleted any: a probe for the disk's time, its notices and its stake.

**Fix.** On such a disk it gets the time by touching the log's folder. It then deletes expired files one by one until eight can be made, and goes on as usual.

**Cost.** Those few go without a notice. A `RESTORE` that begins in that moment finds them gone, before its commit or after it.

**Still open.** On a full disk, a `VACUUM` that is then cancelled has deleted expired files. Its commit needs room, which only a deletion gives. A spare file in each table would give
that once, but any other writer of the disk could take the room first, and stored tables have none. To refuse cancels would leave another coordinator's abort. Neither was built.

**Tests.** `tests/warehouse/test_vacuum_without_inodes.py`, whose last is expected to fail.

**Found by** independent testing of the readers, at 9e588818.
