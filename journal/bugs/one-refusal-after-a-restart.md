# One worker without the input failed a job after a restart of the coordinator

**Showed.** That worker was the first to find the new coordinator, and a job failed within 0.1 s. Two sound workers came back 3 s
later.

**Cause.** A successor forgets the workers that hold nothing, so one refusal was a refusal by every worker.

**Fix.** Once any worker has come over from a predecessor, the others are expected for the grace, as a lost one's replacement is.

**Cost.** In the first 45 s after a takeover, a job whose input really is gone takes up to that long to fail.

**Tests.** `test_a_worker_without_the_input_fails_no_job_after_a_restart_of_the_coordinator` in
`tests/recovery/test_unlike_workers.py`.

**Found by** independent testing of recovery, at 31fb1c37.
