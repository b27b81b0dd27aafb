# A new process was measured as its parent

**Showed** as "ran out of memory" in three of the worker's unit tests, in 3 runs of 77. It was always a process's first task. On a cluster it would cost a needless rerun.

**Cause.** Linux resumes a parent a moment before its new child leaves their shared memory. The moment grows while the parent's threads map memory. A watcher that looks then gets the parent's size for the child, and kills it.

**A wrong guess.** The tests' workers share one process, so we first stopped counting that process in them. The failures only became rarer, and the next one killed a task that allocates nothing. That change is undone. A first test of the true cause passed 64,000 starts without the fix, since its parent was idle.

**Fix.** Starting a child waits for the end of a pipe that Linux closes once the child has its own memory.

**Cost.** About 0.2 ms for each process that is started.

**Tests.** `a_new_child_is_not_measured_as_its_parent` failed in 12 runs of 12 without the fix, and in none with it.

**Found by** the project's own tests under load, at 9e588818.
