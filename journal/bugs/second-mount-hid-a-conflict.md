# A job that read its table by another path overwrote others' commits

**Showed** when a job read a table through one mount and wrote it through another, or spelled it in two ways on a mount that
ignores case. Rows that somebody appended meanwhile were removed, where the job should have failed.

**Cause.** The two locations were compared as paths, with only links resolved.

**Fix.** Folders are compared by device and inode.

**Cost.** None. Two mounts of one network share that have different device numbers still count as two tables.

**Tests.** `test_a_table_is_known_through_a_second_mount` in `tests/test_tables.py`.
