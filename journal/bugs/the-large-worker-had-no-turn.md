# A job failed for lack of memory although a large worker could run it

**Showed.** It failed if the large worker paused for 5 s while a small one was there. It also failed on three small workers while the
large one stayed idle.

**Cause.** The largest worker was sought only among those that could take work that instant. And only operators that count their memory
handed a task back: a task that was killed went to the next small worker.

**Fix.** A worker counts for as long as the grace, as it does for other failures. A task that is killed even with its smallest batches needs memory, and
has not overrun, if some worker's slots are over a quarter larger than what it had.

**Cost.** After a silent loss of the last large worker, such a task waits for the grace.

**Tests.** `test_a_short_pause_of_the_large_worker_fails_no_job` in `tests/recovery/test_unlike_workers.py`, and
`test_small_workers_that_join_do_not_fail_a_job_that_an_idle_large_one_can_run` in `tests/recovery/test_unlike_workers.py`.

**Found by** independent testing of recovery, at 31fb1c37.
