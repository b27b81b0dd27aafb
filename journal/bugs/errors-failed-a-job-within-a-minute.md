# A job failed after 53 s of errors, where a minute is promised

**Showed.** A `COPY` of four tasks on eight workers failed after 53 s of a full output folder, or after 31 s if the coordinator was replaced then.

**Cause.** The waits between a task's eight errors add up to 51 s, and only their jitter made up the minute. That is fixed for each task, and the tests had only the first.
A new coordinator kept the count of errors, and not the wait.

**Fix.** The time is checked: errors fail a job only a minute after the task's first. That replaced a first fix, a longer last wait, which a takeover cut short.

**Cost.** A job that must fail may take one more retry, and a minute more after each takeover.

**Tests.** The simulator's `errors_fail_no_job_within_a_minute`.

**Found by** the testing of the core.
