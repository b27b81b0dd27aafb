# A VACUUM commits first

**The problem.** [The first design](vacuum-beside-live-jobs.md) deleted and then committed, and knew only its own cluster's jobs. Outside tests
showed three results: a confirmed append elsewhere lost its file, a cancelled `VACUUM` had deleted a version, and one that waited for other jobs
kept the place that they needed.

**When to delete.**

| Option | Against |
|---|---|
| Before the commit, refusing cancels from then on | Another coordinator's abort, or a refused commit, still fails it |
| Between two commits, as Spark does | The same, and an id would have two versions |
| After the commit, as a clean-up that the client does not wait for | Exit code 0 would not mean that a row is erased |
| **After the commit, before the job ends** | An id that has committed may not have done its work |

So the commit holds the `VACUUM`'s times, and whoever finds the id committed does the deletion again before it says so. A deletion that keeps
failing is neither a success nor a failure, and so the job is `unknown`. A full disk takes no commit, and there the old order remains.

**How to spare jobs elsewhere.**

| Option | Against |
|---|---|
| Honour stakes | A run without a cluster has none, and one that is left behind would block for ever |
| A notice for each commit, as a `RESTORE` gives | Two more writes for each job, and a killed job's notice needs a clock all the same |
| Never delete our uncommitted files within 7 days | A paused job outlasts any time, and `FORCE` could not erase what a killed one wrote |
| **Spare a job that has written within the hour, and bar the others in the commit** | A killed job's files stay for an hour |

The hour is only a courtesy. Safety comes from the log: the bar is a `txn` action, a job's commit is built on all earlier ones, and so either
the `VACUUM` sees the job's files in the table, or the job sees its bar. None of the options was timed, since the choice is about safety.

**A cancel on a full disk.** There a cancelled `VACUUM` had still deleted files. Now the first deletion and a cancel race in the coordinator's memory. The job log gets no record of it: a `VACUUM` that has freed inodes says so in its plan, and a successor
takes any other that has computed for one that may have deleted. A cancel from another cluster can still win, and so can one after a coordinator died between freeing inodes and logging the job. [It then says what was deleted](bugs/a-cancel-elsewhere-hid-a-vacuums-deletion.md).
