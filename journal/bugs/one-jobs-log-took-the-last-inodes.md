# One job's log took the last inodes of `--state`

**Showed.** A `COPY` was accepted with 8,000 inodes free, and ran alone. After 4,000 entries of the job log none was left, and both coordinators stood by.

**Cause.** A live job keeps the log's files until a snapshot is taken, which was after 4,096 entries of two files each. A `COPY` is accepted with an eighth of that.

**Fix.** The coordinator counts the free inodes as often as it renews its lease, and takes a snapshot once the log has an entry for every eight of them.

At first bytes did not bring a snapshot forward, since a snapshot needs more of them before it frees any.

3faa19f let free blocks count as inodes do, while all that had been logged would fit four times. Its test passed alone, and failed in the whole suite under load, at the log's 854th entry.
Probably the tasks' reports had passed that quarter, so that snapshots stopped, and how many entries then follow depends on the machine. That is half a mend, so we took it out again.

That try summed all that had ever been logged, though a snapshot compresses it again, and it let the log run on while the snapshot was written. With 1,100 inodes
left, and hundreds of entries a second, the log had outrun one too. Now the estimate starts from the last snapshot's real size, and while an early snapshot is written the log
takes only one entry for each lease. The unchanged test of bytes passed 12 of 12 times, at a load of 30 on 32 cores.

At a load of 90 it failed again, in one of three runs. The default store beside `--state` was suspected, but a build without it failed too, and that store gets nothing of the log's reserve.
Sampling the disk showed 770 KB free between snapshots, and 330 KB while the old and the new one were both there. A count at such a moment made the snapshot of 216 KB seem too large,
and by the next count the log had taken the difference, for good. Now the room is counted again as soon as the old snapshot has been deleted.

**Still open.** A job whose snapshot takes a third of what is free gets no early one, nor does one that was inherited, before its first. Leases alone use up the room if
a snapshot hangs for good. The log then stops until room is made.

**Cost.** A `statvfs` with each lease. While under 32,768 inodes or 128 MiB are free there are more snapshots, and a write of the log may wait 1.5 s for one.

**Tests.** `test_the_log_of_one_long_job_does_not_take_the_last_inodes`, `test_the_log_of_one_long_job_does_not_take_the_last_bytes` and
`test_the_log_does_not_outrun_a_slow_snapshot_to_the_last_inode`. `test_a_snapshot_that_hangs_for_good_does_not_cost_the_last_inode` is expected to fail.

**Found by** the testing of operations.
