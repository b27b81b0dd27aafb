# The files of a log added up in the coordinator

**Showed.** Four forged commits of 250 MB took the coordinator 1.14 GB.

**Cause.** [One file was limited](forged-commit-ended-the-coordinator.md) to 256 MiB. Together they were bound only by the 1 GiB of a replay, which is meant for the entries of live files.

| Option | Against |
|---|---|
| Keep few files, and download the others again | The library opens them all at once, and reads a checkpoint in many pieces |
| Keep them on disk | The cost moves to a disk that the job log may need |
| 256 MiB in all | The largest commit of our own would no longer fit on top of a checkpoint |
| **384 MiB in all** | Chosen. None of these was timed |

**Fix.** At first each file was counted as it came. The forged log then still took 550 to 790 MB, since each new try downloaded one commit while the allocator kept the last. Now the listing refuses it before any large download.

A smaller limit is easier to reach by honest work, so two things keep our own commits from closing a table. One that leaves less than half the room gets a checkpoint. And a commit that loses
its race counts the winners' sizes before it tries again.

**Cost.** A table of another writer with 384 MiB to 1 GiB of commits since its checkpoint needs a checkpoint before we can write it. Reading is as it was. A log within the limit is still held whole, at times twice: one commit of 250 MB took 560 MB. And the entries of over a million live files can still take 1 GiB, for one job at a time.

**Tests.** `test_the_coordinator_holds_no_more_than_384_mib_of_a_logs_files`, `test_a_commit_that_leaves_little_room_in_the_log_gets_a_checkpoint`.
