# An append was undone although a later commit was made from its rows

**Showed.** A `VACUUM` deleted one file of an append as it was committed, and the coordinator died. Another job read the append's sound partitions, and committed their sum
to the same table. The successor then [undid the append](a-vacuum-broke-a-commit.md), which exited with 1, and the sum stayed.

**Cause.** The undo looked at later commits only if it had to bring files back.

**Fix.** An append is undone only if each later commit shows that it depends on no rows: a blind append, a write that did not read the table, a compaction or a `VACUUM`.
Otherwise the job is `unknown` until its file is back. A job's commit now says whether it has read the table (`reweaveHasRead`), so that one which only replaces another
partition does not stand in the way. A first fix marked only the readers, and so took every write of an earlier release for blind.

**Cost.** A `MERGE`, `UPDATE` or `DELETE` bars the undo even if it read other partitions, since the log does not say which.

**What is left.** A reader that wrote to another table leaves the log exactly as if there had been none, and one that used a plain write of `deltalake` exactly as a
blind writer would. So a rule that spares their rows must never undo (`test_an_append_is_not_undone_once_anybody_has_read_its_rows`, which is expected to fail). Undoing only
if all files are lost is no better, since they may have been read before the `VACUUM` came.

That rule was built and run. The test above passed, and four tests of undoing failed: the job stayed `unknown`, and its table named a file that was gone. It
was not kept, since it saves no row, and loses more:

- The deleted file does not come back. So the table is whole again only once somebody restores its earlier version, which takes back the very rows that the undo does.
- Until then every full reading fails, while more readers may take rows from the commit's other files.
- The files that an overwrite has replaced stay free for the next `VACUUM`, whose retention is known to be short. After that neither version can be read.

Nor can any other design keep the rows that were read. It is the `VACUUM` that takes them, and it may wait until the job has ended, against which
[there is no fix](a-vacuum-broke-a-commit.md). Hidden copies of the job's files could mend the commit in place of an undo, but only if the deletion
comes before the job's last check. That was not built: in a bucket it writes all output twice, and no `VACUUM` would free the copies of a killed job.

**Tests.** `test_an_append_is_not_undone_once_a_later_writer_may_have_read_its_rows` and the one after it, in `tests/commit/test_commit_faults.py`.

**Found by** the testing of the core, reading the commit, and the testing of the fixes to workers, as to earlier releases.
