# Measuring each operator

**Problem.** A job's page said which stage was slow, but not which operator, and `EXPLAIN ANALYZE` was refused. Plain `EXPLAIN`
was recognized by the shell and by Flight SQL, each for itself, so `run` and Python did not have it.

**Every job is measured.** The job that somebody wants to understand is last night's, and nobody will run 40 TB again with a flag.
So the cost had to be small enough to pay always.

| Clock | Why, or why not |
|---|---|
| The thread's CPU time | It is a system call for each reading, and hides the waits for storage that often explain a slow scan. Not built |
| DataFusion's own metrics | Most of our operators are not DataFusion's. Not built |
| **Elapsed time, read whenever a batch passes between two operators** | A task has one thread, so the time since the last reading belongs to one operator |

The price is that on a crowded machine an operator's time includes its waits for a core.

**The cost** (796fb83). In a profile of the nightly job on 100 million scans, the profiler and all readings of any clock were 0.18%
of 92,993 samples. On a query of 478 small tasks, the job log grew from 66 to 91 bytes a task, which would be 10 MB at 400,000 tasks.
The coordinator adds a task's figures to its stage's and drops them, so a report that it keeps is 32 bytes larger.

**An attempt counts once** because the sums take each task's first report, as the stage's rows already did. A successor adds up the
same reports from the log.

**Names.** A task's operators know columns only by position, so that two uses of one subquery make the same stage. Names must
therefore stay out of the fingerprint. They used to be a list of lines beside the stage, which could not be matched with figures.
Now each node has a label that is never serialized with it, and the stage carries the labels in the order of a task's figures.

**Both kinds of `EXPLAIN` are ordinary jobs**, whose last stage returns the description as constant rows. That removed the special
cases from the clients, and a change of coordinator needs no code. The price is that a plain `EXPLAIN` now waits for a worker.
`reweave explain` still needs none.

**Not built: `EXPLAIN ANALYZE COPY`.** In PostgreSQL it writes, which surprises people, and without the write it would not measure
the job. It is refused, and the error points to the job's page.
