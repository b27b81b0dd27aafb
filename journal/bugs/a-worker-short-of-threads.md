# A worker that was short of threads failed jobs, or lost a slot for good

**Showed.** Under `ulimit -u`, `TasksMax` or a pod's limit on processes, one worker of four failed jobs within a second with "the task panicked".
After a shortage of 4 s it stayed `ready`, and later jobs hung on it.

**Cause.** Tokio panics if it cannot start a thread, and each such panic was taken for something else. In a slot's process it was the query's
error. A process that exited as it started counted as a task that asks too much. In the worker it ended the loop of a slot, which nobody watched.

**Fix.** All three are now errors of that worker, so the task goes to another. A slot's process exits after a panic outside the operators, since its
runtime may be poisoned, and the slot's loop outlives a panic. A slot that ran out of descriptors while it read a Parquet file blamed the file, and
that is the worker's error too.

**What failed.** The first fix never tried again to make the thread that starts children. A coordinator that was short of threads as it began then
failed every job, as the testing of the fix found. It now tries at each start. A panic in a coordinator's term used to leave a standby that never took over,
and now ends only that term (`test_a_coordinator_that_is_short_of_threads_as_it_starts_serves_afterwards`).

**Cost.** A lone worker whose slots cannot start fails a job after a minute, and not at once. A panic outside the operators that is a bug of ours fails its job only once several workers have met it.

**Tests.** `test_a_slot_that_is_short_of_descriptors_fails_no_job`,
`test_workers_whose_slots_are_short_of_threads_fail_no_job` and `test_a_worker_that_was_short_of_threads_keeps_its_slot`. The first try
of the last passed on the old engine, since its fault struck a scan.

**Found by** the testing of operations.
