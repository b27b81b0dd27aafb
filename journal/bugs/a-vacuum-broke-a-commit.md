# A `VACUUM` during the commit left the table unreadable, with exit 0

**Showed** with a retention shorter than the job, when the `VACUUM` ran between the last check of the job's files and the commit.

**Cause.** No store can create one file on condition that others exist, and nothing looked at the files afterwards. A job that lost a race to
the `VACUUM`'s own commit did not look at them again either.

**Fix.** The files are checked after the commit too. If the table names one that is gone, a second commit removes the job's files, brings
back what they replaced, and frees the id. The job then fails. A commit that was confirmed is [never undone](an-undo-took-back-a-confirmed-commit.md).
If others have built on the commit, or the replaced files are gone, the job is
`unknown` and names the file. A `VACUUM` among the winners of a race makes the job check again before it tries.

**What is left.** A `VACUUM` reads the log, then its clock, then the folder, and deletes at any later time. Until it deletes, nothing in the store differs
from a run without it, so a job that ends at all may end before that. Only files that it passes over would be safe. Three ways to make such files were tried
once on a table, against `deltalake` 1.8 with a retention of 0. Spark's `VACUUM` was not run, but its source has the same steps in the same order.

| The job's file | A `VACUUM` that starts while the job runs | One that is still reading a log of 3,000 commits when the job starts | Other harm |
|---|---|---|---|
| Is named by a tombstone with a future date before it is written | Spares it | Deleted it after the commit, 3 times of 3 | Two versions for each job, and one for a failed job |
| Has a future date until its commit is confirmed | Spares it | Deleted it after the commit, 3 times of 3 | A bucket cannot set dates. The change fails readers that have pinned the file, and a killed job's files stay |
| Has a hidden name | Spares it | Not tried | It was not freed when it had been replaced, so a table that is overwritten grows for ever |

The second column's `VACUUM` holds an old version and a new time. To it, a file that was protected and is now an ordinary one looks like any orphan. So each file
that some later `VACUUM` may free can be deleted by one that began earlier, whoever wrote it, and no fix is possible short of a retention. None of the three was kept.

**Cost.** One more request for each of the job's files. Between the two commits readers meet a missing file.
A table that the job made stays, empty.

**Tests.** `test_a_vacuum_while_the_commit_is_on_its_way_does_not_break_the_table` and the tests after it in `tests/commit/test_commit_faults.py`.

**Found by** writing the first guarantees, which admitted it.
