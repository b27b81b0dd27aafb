# Cleanup deleted every file that it could not prove to be needed

**Showed** as live files gone behind a link in the table, a backup in `_backup/` deleted, a folder emptied after its log was
removed, a shallow clone that could no longer be read, and another cluster's new files deleted just before their commit. One
spell of EIO while the log was listed, or a clock that was ahead, took whole versions. Each job exited with 0.

**Cause.** After a commit, the coordinator listed the table and deleted each file with a name of Reweave's that was older than
`--retention` and that the log did not seem to hold. Any gap in what it saw of the log, the time or the paths condemned a file.

**Fix.** That search is gone. A job deletes only files whose names have its own random tag, that lie where it writes, and that
it did not commit. It compares names and not paths, so links and mounts that ignore case do not mislead it. If the table holds
one of those files after all, it deletes none. Old versions are left to `VACUUM`, as other Delta writers leave them.

**Cost.** A table grows until somebody runs `VACUUM`; the guide has a recipe. Files' names no longer hold a hash of the table's
location. An overwrite no longer lists its table.

**Tests.** `tests/commit/test_cleanup.py`, and `a_committed_file_is_spared_however_its_path_is_spelled` in `crates/tables`.

**Found by** the outside review of 63ed452, which gave the first cases.
