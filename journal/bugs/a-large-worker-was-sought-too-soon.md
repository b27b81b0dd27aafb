# A task that small workers could finish went to a large one that could not

**Showed.** Two small workers finished a query in smaller batches. With a larger worker that lacked the input, it failed at once. With
one that was busy, it waited.

**Cause.** [The first fix](the-large-worker-had-no-turn.md) sent a task to the large workers after its first kill.

**Fix.** It goes there only once its smallest batches have been killed too, where the job would otherwise fail.

**Cost.** It then runs there in those batches.

**Tests.** `test_a_large_worker_without_the_input_fails_no_job_that_a_small_one_can_finish` and
`test_a_task_that_idle_small_workers_can_finish_does_not_wait_for_a_busy_large_one` in `tests/recovery/test_unlike_workers.py`.

**Found by** independent testing of the fixes to recovery, at 81c1925e. No release had it.
