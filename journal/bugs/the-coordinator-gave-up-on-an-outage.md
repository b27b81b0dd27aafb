# A few seconds of a store's errors failed a job for good

**Showed** when the store answered 500 or 503 while a job was prepared, or just before its intent. The failure stuck to its id.

**Cause.** Preparing made every error final. The commit meant to wait, but Delta's kernel hides a store's error from the chain of causes.

**Fix.** The kernel's errors are unwrapped. Preparing has the tasks' patience, 8 errors over a minute or more. The output's storage is
waited for without limit, since only it can say whether the id has committed. At the commit, even other errors get 10 s to pass.

**Cost.** A `COPY` with a `--job-id` to an endpoint that never answers [lets its clients go](exit-1-for-an-id-that-had-committed.md) after
90 s, and waits until it is cancelled. Any other job on one fails after minutes.

**Tests.** "Outages" in `tests/commit/test_commit_faults.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
