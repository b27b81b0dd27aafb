# A VACUUM needs a free inode

**Showed.** In a warehouse with no inode left, `VACUUM` fails after a minute, although it has 20 files to delete.

**Cause.** It cannot create `_delta_log/.probe-*`.

**Still open.** No fix has been tried, for lack of time.

**Tests.** `test_a_vacuum_frees_a_disk_that_has_no_inode_left`, in `tests/warehouse/test_vacuum_without_inodes.py`, is expected to fail.

**Found by** independent testing of the readers, at 9e588818.
