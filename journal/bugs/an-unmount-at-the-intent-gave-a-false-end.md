# An unmount just before a new table's commit gave a false end, then and later

**Showed** when the volume went while the job's intent was being logged. The job exited with 1 while its marker was still on the volume, and an older `--state` committed it.
At each later unmount, the cancel of any job on that table was called final in the same way.

**Cause.** A job with an intent was taken to have lost its marker to an abort. But one that is refused before any try is never aborted. And the
[log marker](two-new-tables-were-nested.md) had made `_delta_log` on the bare mount point, where that folder passed for the table from then on. This second half came with that fix.

**Fix.** Only an abort that the coordinator has made or seen counts. A job looks for its marker just before it puts the log marker, and so writes nothing on a bare mount point.

An unmount just before the commit's own write also made the folder, and put the commit in it. Now only a marker or a table's first commit may make a `_delta_log`.
Any other write fails without it, and the job is `unknown` until the volume is back.

**What is left.** An unmount just before the log marker or the first commit of a new table is written still leaves the folder. Closing that would take a new
step in the store, which makes the folder by way of a handle on the marker's own, and which an abort needs too. That was too large a change to the commit to be safe, and was not tried
(`test_an_unmount_just_before_the_commits_write_leaves_no_log_on_the_mount_point`, which is expected to fail for version 0).

**Cost.** One more look at the marker in a commit that makes a table.

**Tests.** `test_a_new_tables_volume_that_goes_as_the_intent_is_logged_gives_no_false_end` and the test after it, in `tests/commit/test_state.py`.

**Found by** the testing of the fixes to commits.
