# One reader condemned sound saved outputs

**Showed.** A worker with outdated keys for `--overflow` had saved outputs redone again and again, and could fail a job that the other
three finished in 5 s.

**Cause.** The scheduler believed the first reader that did not get an output, and blamed the store.

**Fix.** The reader's waiting tasks move, and it rests as after other failures. An output is given up when a second worker fails too,
when there is no other worker, or when the first still fails after 30 s. The first idea was to pass a store's refusal on as that
worker's failure. But a missing mount looks like a missing file, and a store that refuses everybody must cost only reruns.

**Cost.** An output that is really lost is asked for twice. Two workers with the same fault still outvote the store.

**Tests.** `test_one_worker_that_cannot_use_the_overflow_fails_no_job_that_the_others_can_finish`.

**Found by** independent testing of recovery, at 31fb1c37.
