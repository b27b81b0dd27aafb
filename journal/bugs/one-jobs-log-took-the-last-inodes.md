# One job's log took the last inodes of `--state`

**Showed.** A `COPY` was accepted with 8,000 inodes free, and ran alone. After 4,000 entries of the job log none was left, and both coordinators stood by.

**Cause.** A live job keeps the log's files until a snapshot is taken, which was after 4,096 entries of two files each. A `COPY` is accepted with an eighth of that.

**Fix.** The coordinator counts the free inodes as often as it renews its lease, and takes a snapshot once the log has an entry for every eight of them.

At first bytes did not bring a snapshot forward, since a snapshot needs more of them before it frees any. But each small entry takes two blocks, so 250 of them filled 1.5 MiB.
Now free blocks count as inodes do, while all that has been logged since no job was live would fit four times. A successor does not know that size. A job that outgrows the room that was left still stops the log until room is made.

The log is not held back for a snapshot. With 1,100 inodes left just after they were counted, and hundreds of entries a second, it has once outrun one.

**Cost.** A `statvfs` with each lease, and more snapshots while under 32,768 inodes or 128 MiB are free.

**Tests.** `test_the_log_of_one_long_job_does_not_take_the_last_inodes` and `test_the_log_of_one_long_job_does_not_take_the_last_bytes`.

**Found by** the testing of operations.
