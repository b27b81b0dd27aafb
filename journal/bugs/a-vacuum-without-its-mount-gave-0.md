# A VACUUM without its mount gave 0

**Showed.** The mount went for a moment after the commit. The job succeeded, and all files stayed.

**Cause.** A commit that could not be found passed for one that had been cleaned away.

**Fix.** If the log has no commit at all, the job keeps trying, as it does for a refused deletion. One that has only found its id committed does not know that it is a `VACUUM`, and still has that short gap.

**Test.** `test_a_vacuum_whose_mount_goes_after_its_commit_does_not_give_0_with_its_files_left`.

**Found by** independent testing of the core, at 50d8d599.
