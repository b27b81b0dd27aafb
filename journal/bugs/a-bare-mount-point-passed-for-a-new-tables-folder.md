# A successor could not tell a new table's folder from a bare mount point

**Showed** in two ways. A coordinator that started before the volume was mounted gave exit 1 for a job that had committed, or that an older `--state`
committed later. And after a takeover just as a failed job's marker was removed, that job stayed `unknown`, although its folder had always been there.

**Cause.** Both are empty folders. A resumed job took any folder for its own. An ended one took none for its own, unless this very coordinator had seen the marker in it.

**Fix.** The job's record holds the inode and the time of birth of the folder that its marker was made in. A folder without a table is the job's only if it has both.
The inode alone was tried first, but the roots of two volumes often have the same one. Device numbers change between boots and machines.
A folder without a time of birth was then still known by its inode alone. Now it proves nothing. Nor does it count that a coordinator has seen the marker, if it then failed to remove it: a volume
that had gone read-only was unmounted for repair, and the cancel was called final.

**Cost.** One `stat` for each `COPY` on a cluster, and a field in the job log. If a new table's folder is made anew, or is on a file system that keeps no times of birth, as NFS may not, or whose inodes do not
last, a resumed job whose marker is gone stays `unknown` until there is a table.

**Tests.** `test_a_bare_mount_point_does_not_fail_a_resumed_job_that_has_made_its_table` and
`test_a_successor_confirms_an_end_whose_marker_its_predecessor_removed_from_a_new_tables_folder` in `tests/commit/test_once.py`, and
`test_a_bare_mount_point_with_the_inode_of_the_volumes_root_does_not_make_a_cancel_final` and the tests after it in `tests/commit/test_state.py`.

**Found by** the testing of the fixes to commits, and the read-only volume by the testing of operations.
