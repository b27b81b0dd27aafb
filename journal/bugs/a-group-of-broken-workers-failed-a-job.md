# A group of broken workers, or one broken worker and one passing error, failed a sound job

**Showed.** With 20 workers of 60 started without a mount, a job failed within a second. On two workers, of which one lacked the mount, a
job failed if the other had met one error of the store.

**Cause.** Any 16 workers were enough as witnesses, and the broken ones are the idlest. A retry did prefer workers whose last attempt had
succeeded, but on a new cluster there are none, and a worker without a mount succeeds in other stages. A worker counted as having refused a
task after any failure of it. And once every worker had had the task, the fastest got it each time.

**Fix.** The scheduler remembers how each worker's last attempt in each stage ended. A task that has failed on four workers goes to one that
succeeds in its stage or is getting on with it, in an order of its own. While such a worker is left, 16 witnesses are enough only if four of them
had succeeded there. Only refusals count as refusals. Among workers that have all had the task, it goes where it has failed least often.

**One sound worker among hundreds.** If no sound worker had had a task of the stage, 16 failures still ended the job. The only way to tell that from
a file which is missing is to ask every worker. For two minutes after its 16th failure, a task now goes on to the idle workers that have had no task
of its stage, with no pause between them (`one_sound_worker_among_hundreds_is_found`).

**Still open.** Two minutes do not reach all, if each failure takes seconds. Without the limit, a job that must fail would take hours on 600 workers.
To ask all at once would set every worker to a task that may kill it (`one_sound_worker_among_hundreds_that_are_slow_to_fail_is_found`).
We tried both, the second only after 16 refusals, which kill nobody. Without the limit, that test's job had not ended by the simulator's deadline. Asking every idle worker at once reached
the sound one after 322 s, but then doubled its attempt, which guarantee 4 forbids. Both were taken back.

**Cost.** A job that must fail may wait for its stage's first tasks to finish. On more than 16 workers it may take two minutes longer, and at
worst 8 more, if the last untried workers have meanwhile become busy.

**Tests.** The simulator's `twenty_workers_without_a_mount_do_not_fail_a_job_of_one_task` and its neighbour, and the last two transcripts of
`scenarios/bad-workers.txt`.

**Found by** reviewing and testing the engine after 63ed452.
