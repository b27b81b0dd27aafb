# A plan that took over 3 s to arrive never did

**Showed.** A stage's plan held a subquery's value of 10 MB, and the coordinator's link carried 2 MB/s. Three workers connected 29
times in 75 s, and the job never ended.

**Cause.** A worker counted silence from the last whole message. After 3 s it dialled again, which threw away most of the plan.

**Fix.** At each heartbeat the worker looks whether more of an unfinished message has come. If so, that is no silence.

**Tests.** `test_a_job_ends_if_its_plan_takes_five_seconds_to_reach_a_worker` in `tests/recovery/test_jobs_end.py`.

**Found by** independent testing of recovery, at 31fb1c37.
