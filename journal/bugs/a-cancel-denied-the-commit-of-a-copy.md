# A cancel denied the commit that a coordinator on a copy of `--state` had made

**Showed** in a drill, where a copy of `--state` was started beside the live cluster, and resumed a `COPY`. One cluster committed it. `reweave cancel` on the other then said
"committed nothing", and so did `status`. So it did while the first one's commit was on its way.

**Cause.** Both run one job under one marker, and neither's job log fences the other. A resumed job asked its table only once. After that, a cancel took a missing marker for
proof that the job could not commit, although a commit removes it too. It also ignored the other's try marker.

**Fix.** A failure or a cancel is logged, but not shown until its marker is gone. In that time the job is now aborted in its table, as one with an inherited intent is, if there is any sign
of another coordinator: the job was resumed, its marker is gone, or it has a try marker. If the table has the commit, a second end is logged, and the job succeeds.

**Cost.** Three or four more small requests for each `COPY` that fails or is cancelled. With such a sign, its table is read once or twice more, and its end waits for that. The metrics count
a job with two ends twice.

**What is left.** The original sees no sign if the copy makes its whole commit while the request that removes the marker is under way. To read the table for every job would close that. But
then no cancel would be final before its table's log had been read, which may wait for minutes behind other large logs, so that was not done. And a cancel on either cluster fails the job on both, since it is one job.

**Tests.** In `tests/commit/test_copied_state.py`, `test_a_cancel_does_not_deny_the_commit_that_the_other_cluster_has_made` and `test_a_cancel_bars_the_commit_that_the_other_cluster_is_writing`.
`test_a_cancel_does_not_deny_a_commit_that_a_copy_makes_while_the_marker_is_being_removed` is expected to fail.

**Found by** the testing of operations.
