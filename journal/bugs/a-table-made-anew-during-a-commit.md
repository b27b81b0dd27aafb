# A table that is made anew during a commit's write gets that commit

**Still open in a bucket.** In a folder the commit is linked into the folder that was read.

**Showed.** A table of two versions was deleted and made again while the write of version 2 was on its way. The new table then had versions 0 and 2, and could not be read.

**Cause.** The job looks for its marker shortly before it writes. But the write itself can be conditional only on its own name being free, which it is.

**Why no fix prevents it.** No look can be atomic with that write, and a write may be delayed for any time. Deleting the commit afterwards would remove a version that another
writer may have built on. A copy from a draft in the old folder would fail once that is deleted, but a deletion of many objects is not atomic either, and may pass the draft's name before it is written.

**Test.** `test_a_table_that_is_made_anew_during_the_write_of_a_commit_stays_readable`, which forces the race, and is expected to fail.

**Found by** the testing of [the fix for a passing feature](a-passing-feature-let-a-failed-job-commit.md).
