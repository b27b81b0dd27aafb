# Replacements idled behind one task

**Showed.** After a wave that killed most workers under running tasks, only 2 to 4 of 20 workers computed for 20 s, beside a long queue.

**Cause.** A task whose worker has died waits up to 30 s for a worker that is older than that death, since a newer one may be the same machine. It headed the queue, and `Dispatcher::serve` took
"no room suits the first task" for "the job has no use for the room".

**Fix.** At each tick, a task that an idle worker is only too new or too small for stands aside, and the tasks behind it are served. It is back at the head before the next event, so it still has the first claim on an older worker.

**What failed.** We first let every task stand aside that no room suited. On small disks one simulated job then took 742 s in place of under 280: a task that has met a full disk had been holding the others back, which was of use.
Next we let a task stand aside for any idle worker that had not failed it. That is sound too, but we kept the narrower rule, which names the cause.

**It uncovered another.** In seed 1050968, the tasks behind now reached a fallback worker whose link was slow, and its word had two sound sources called `slow`. That is [an open bug](sound-workers-were-blamed-on-weak-evidence.md), of which
one part is now mended: a fallback worker that has proved slow to transfer no longer counts against a source that has not, unless its fetch fails outright. Seed 2000015710 still fails.

**Tests.** `test_replacements_get_work_while_an_interrupted_task_waits_for_an_older_worker`, and the simulator's `the_seeds_that_once_blamed_a_sound_worker_for_a_slow_link_keep_their_promises`.

**Found by** the tester of waves.
