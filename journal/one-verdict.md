# One verdict: the table's log decides whether a job has committed

**The problem.** At 31a55ce the first eleven known issues were all about the commit, such as a cancelled job that committed
after a restore. Ten mechanisms shared one decision: `txn` actions, `ABORT` commits, the intent, three kinds of marker, the undo,
confirming the term, the folder's inode and the history's second copy. Each had been added for one failing test.

They had one cause. A cancel was recorded by a file's *absence*. A late write or a backup undoes an absence, and an unmounted
volume imitates one.

## The options

| Option | For | Against |
|---|---|---|
| More patches | Failed jobs leave no version | No patch makes an absence last |
| The job log decides | One place for all tables | It can be restored, copied or lost, and another cluster cannot see it |
| Each job registers in its table at the start | Even a job that is preparing is known | Twice the versions, and it closes no more of the eleven |
| **Commit and abort race for one version** | Coordinators need remember nothing | One empty version for each failure. A table that takes no write gives no verdict |

We had [moved away from aborts](bugs/failures-left-empty-commits.md) once, because queued jobs left empty versions and tables.
That was the wrong guess: it traded a harmless version for false answers.

| For a table that does not exist yet | Outcome |
|---|---|
| A version 0 without columns, when the job is prepared | `deltalake` can neither append to that nor overwrite it, and Spark needs `mergeSchema` |
| An abort makes an empty table | Readers see zero rows where a job has failed |
| **Both sides first race to create one file, the gate** | The first rows are version 0. An abort that wins makes no table |
