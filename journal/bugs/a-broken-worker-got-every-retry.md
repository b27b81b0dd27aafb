# One broken worker got every retry, and failed a valid job

**Showed.** A job failed when one worker's disk gave errors, or one worker kept crashing, though others were well. An output that
was corrupt every time was redone twenty times a second for ever. A job whose file was deleted never failed while one worker was
stuck. Silent losses counted as deaths if the replacement had the same name.

**Cause.** Retries went to the least loaded worker, which a broken one always is. Failures were counted without regard to where they
happened. Bad outputs were not counted at all. Refusals were awaited from every known worker, even one that got no work.

**Fix.** `retries.rs` remembers where a task has failed, by the worker's name, and sends it elsewhere. Errors, refusals, full disks,
overruns and deaths fail a job only once enough different workers agree, or all that have been in use within the grace. From its
second time, a bad output is an error with a backoff. A worker that fell silent before it was found gone has not died of a task.
Five witnesses were tried first. In the simulator, a few disks that broke together then failed jobs, so there are sixteen.

**Cost.** When the other workers are all busy with long tasks, a retry waits up to 30 s for them, and longer after each failure. So
a job that must fail takes longer to do so on a busy cluster. On a large one it takes 16 errors of a store, where it took 8.

**Tests.** In `tests/recovery/test_bad_workers.py`, the sections on jobs that must fail and on one broken worker. Also `scenarios/bad-workers.txt`
and the simulator's seeds with broken workers.

**Found by** the outside review of 63ed452, which gave the first cases.
