# One job's log took the last inodes of `--state`

**Showed.** A `COPY` was accepted with 8,000 inodes free, and ran alone. After 4,000 entries of the job log none was left, and both coordinators stood by.

**Cause.** A live job keeps the log's files until a snapshot is taken, which was after 4,096 entries of two files each. A `COPY` is accepted with an eighth of that.

**Fix.** The coordinator counts the free inodes as often as it renews its lease, and takes a snapshot once the log has an entry for every eight of them.

Bytes do not bring a snapshot forward, since a snapshot needs more of them before it frees any. A job that outgrows the room that was left still stops the log until room is made.

3faa19f let free blocks count as inodes do, while all that had been logged would fit four times. Its test passed alone, and failed in the whole suite under load, at the log's 854th entry.
Probably the tasks' reports had passed that quarter, so that snapshots stopped, and how many entries then follow depends on the machine. That is half a mend, so we took it out again.

The log is not held back for a snapshot. With 1,100 inodes left just after they were counted, and hundreds of entries a second, it has once outrun one.

**Cost.** A `statvfs` with each lease, and more snapshots while under 32,768 inodes are free.

**Tests.** `test_the_log_of_one_long_job_does_not_take_the_last_inodes`.

**Found by** the testing of operations.
