# Counting a task's failures by distinct workers failed sound jobs, and kept doomed ones going

**Showed.** A worker without `--name` that kept crashing failed a sound job within a second. A job whose file was missing, or whose
task killed workers, never failed while one worker of a small cluster hung on that task or kept stalling. A task with two deaths never
ran again while another job kept the cluster busy. Four workers without a mount failed a job whose sound workers were `partitioned`.

**Cause.** A worker's name is its address by default, so each restart was a new and idle witness. A worker that was in use was waited for
without a limit, even if it could never answer. A task that was suspected of killing workers needed a free slot, which it used to find
on the replacement, and now may not take. A worker that had been excluded for the grace was not waited for, though it may be the sound
end of a cut.

**Fix.** In `retries.rs`, a worker that has joined since the last death under a task is its last choice but for those that have tried it, and
its death adds no witness. After 16 failures nobody is waited for. Until then a `partitioned` worker is, unless the task has failed on
most. A suspect may be queued ahead like any task, and still closes its worker to further ones. At first only the workers that had held the
task up were given up on. In the simulator, workers that kept stalling then still let a task kill the others for ever.

**Cost.** A job that must fail takes some five minutes to do so while a worker hangs on its task or is `partitioned`, and up to an hour
while an untried one is busy with a single task. A worker that keeps crashing fails a job if no sound one has started the task by then.

**Since then.** [The fallback worker](diagnoses-went-round-in-a-circle.md) has replaced the wait for `partitioned` workers, and only repeated
failures count towards the limit. The hour is no longer spent on a worker whose task hangs. For one that is truly busy it stays, and cannot
be shortened safely: until that worker has run the task, a task that kills and a worker that crashes give the very same events. To run it
sooner would take stopping a sound task of another job, or killing it along with its worker. The simulator holds it to that hour
(`a_task_that_kills_workers_waits_no_more_than_about_an_hour_for_a_busy_one`).

**Tests.** `test_a_worker_that_keeps_crashing_under_new_names_does_not_fail_a_job`, the transcripts of deaths and refusals in
`scenarios/bad-workers.txt`, and the simulator's `refusals_wait_for_workers_that_are_only_cut_off`.

**Found by** reviewing and testing the engine after 63ed452.
