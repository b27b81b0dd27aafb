# A VACUUM beside live jobs

The order of deletion and commit, and what it knows of jobs elsewhere, [have since changed](a-vacuum-commits-first.md).

**The problem.** Until its commit, a job's file looks like an orphan, and its input may belong to a version that has since been replaced.
Another program's `VACUUM` can [take either](one-verdict.md#what-no-writer-can-prevent). Ours should take neither, whatever its retention.

| Option | Against |
|---|---|
| Refuse a short retention | A job may outlast any retention, and an erasure may need a short one |
| Each job leaves a lease beside every table that it reads | A write for each query, also where it may only read, and leases need a clock |
| Abort the table's live jobs first | Upkeep would fail the nightly job |
| Workers delete, as tasks | A task may run long after it was planned, and cannot ask what is live |
| **The coordinator deletes, and asks its own jobs** | It knows only its own cluster, and holds the listing in memory |

None was timed: the choice is about safety.

**The order matters.** The folder is listed, then the live jobs, and then the log is read. A job that commits in between is in the one or the
other. Jobs that are being prepared are waited for, since they may have chosen their files.

**The time is fixed when the `VACUUM` is prepared**, as the earlier of the store's clock and ours. So a successor can repeat it, and a deposed
coordinator that goes on takes nothing of jobs that it never knew. It deletes before it commits, so an id that has committed has done all its work.

**`RESTORE` is the one statement that makes an old file live again.** One that starts while files are being deleted would look for them, find
them, commit, and lose them. So on one coordinator its commit and the deletion take turns.
A query of an expired version that starts during the deletion may fail, as it would a moment later.

`deltalake`'s own vacuum would have been one call, but cannot be told to spare a job's files, and loads the table in a way that refuses some of
Spark's partition values. Files are compared by name alone, so a doubt about how a path is spelled spares a file. Deletion vectors are never deleted.

## A RESTORE beside a VACUUM elsewhere

At first the guide only warned of this. But a `VACUUM` with the default retention could empty a version that a `RESTORE` had just been told was committed.

| Option | Against |
|---|---|
| Copy the files under new names | A `RESTORE` would cost as much as the table. A local copy is a link, which keeps the old file's time, and S3 copies only 5 GB at once |
| A `VACUUM` commits before it deletes, and conflicts | It takes two commits for one id, and Spark chooses its files before its own `VACUUM START` |
| Look for the files again after the commit | We do, but the deletion may come later still |
| **Refuse files whose removal is near the retention's end** | An old version of a table that nobody vacuums needs `FORCE` |

Refusing only what is *past* the retention is not enough: a file may expire between the check and the commit. So each try of the commit checks again, and a
seventh of the retention is slack. It would take a write or a clock that is a day late to lose a file.

Nor does the retention cover a deposed coordinator that goes on with a forced `VACUUM`, though its user has kept every rule. So each `VACUUM` writes its time into
the name of an empty file in `_reweave/` before it is logged, and a `RESTORE` reads those as it is prepared. It does not read them again at its commit, since
a later `VACUUM` of its own cluster spares it and must not fail it.

We thought that enough, since the guide forbids `FORCE` while others have the table open. Within half an hour the outside check started a forced `VACUUM` without a cluster
25 ms after a `RESTORE` was prepared, and the table was left unreadable. So a `RESTORE` now [gives notice](../crates/delta/src/commit/notices.rs) too, with its
files, and each looks for the other's notice only after writing its own. What remains is another program's vacuum with a shortened retention, which can break any job.
