# One worker's settings failed a job

**Showed.** A worker whose `AWS_CA_BUNDLE` was not mounted failed each job that gave it a file in a bucket, at the first try.

**Cause.** A store that could not be set up gave the same error as a location that makes no sense, and so counted as the query's fault.

**Fix.** It is an error of its own, which counts as a refusal of that worker, so others try. That covers every setting from which a
store is built, for all three kinds of bucket. Refusing to start would also have stopped a worker that only ever reads folders.

**Cost.** If all workers have the bad setting, the job fails after several tries and not one. At first a coordinator with it gave 1 or 75,
and not 2, so the error has a kind of its own too.

**Tests.** `test_one_worker_without_its_file_of_certificates_fails_no_job`.

**Found by** independent testing of recovery, at 31fb1c37.
