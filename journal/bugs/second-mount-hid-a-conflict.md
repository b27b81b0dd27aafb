# A job that read its table by another path overwrote others' commits

**Showed** when a job read a table through one mount and wrote it through another, or spelled it in two ways on a mount that
ignores case. Rows that somebody appended meanwhile were removed, where the job should have failed.

**Cause.** The two locations were compared as paths, with only links resolved.

**Fix.** Folders are compared by device and inode. That missed a mount with a device number of its own, and a bucket that is also mounted. The table's id
alone would not do, since a copy has it too. So if the ids are equal, the job writes an empty file by one route, and looks for it by the other.

**Cost.** Three requests for such a job. A mount that hides new files for a while, from a cache, cannot be told from a copy.

**Tests.** `test_a_table_is_known_through_a_second_mount` and `test_a_table_is_known_by_any_route_and_is_told_from_its_copy` in `tests/output/test_tables.py`.

**Found by** the testing of the core, as to other device numbers and buckets.
How the first case was found was not recorded.
