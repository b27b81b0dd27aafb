# Another file passed for the one that a job had pinned

**Showed.** A job read the new contents, with exit code 0, in two cases. On tmpfs, its input's folder was swapped for one whose file had
the same size and had been written in the same tick of the clock. And a gzip file with uncompressed data was rewritten with the same size.

**Cause.** Both came with [the fix for `chmod` and other mounts](a-chmod-failed-a-job.md). It ignored inodes on every device without a disk of its
own, which also takes in Btrfs, ZFS and NFS. And its checksum was a CRC-32. Gzip stores that of its data after the data, and a CRC
over both is the same whatever the data is.

**Fix.** The checksum is XXH3. Another inode means another file, unless the checksum agrees. Only a file without a checksum, on a FUSE,
SMB or 9P mount, is taken on its size and its two times, since such a mount may number the inodes in its own way.

**Cost.** On such a mount a task may read all of a small file to check it. A large file fails the job if the coordinator sees it through such a
mount and a worker does not. The pinned checksum has 64 bits, and versions have another format.

**Tests.** `test_a_folder_that_is_swapped_for_its_twin_is_noticed` and `test_a_rewrite_is_noticed_in_a_file_that_ends_in_its_own_checksum`
in `tests/input/test_listings.py`.

**Found by** reviewing and testing the engine after 63ed452.
