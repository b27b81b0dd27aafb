# A drain waited for an `unknown` job

**Showed.** After a queued job's folder was deleted, `reweave drain` did not return, and gave no reason.

**Cause.** It waits until the job log holds no job, and an `unknown` one stays there for `--retention`.

**Fix.** Every 10 s the command looks whether only such jobs are left. It then names them and what they wait for, and exits with 75, as `run` and `cancel` do.
It cannot give 0, since the folder may only be unmounted, and the log still holds the job.

**Cost.** A drain that used to outwait a table's absence must be run again.

**Tests.** `test_a_drain_does_not_wait_for_ever_for_a_job_whose_folder_has_gone`.

**Found by** independent testing of the core, at 5706267c.
