# One passing error of a folder failed a job

**Showed.** One EIO in the checks before a commit, or one on each worker, failed the job for good.

**Cause.** `is_transient` knew only the errors of buckets, and a failed write kept its cause only as text.

**Fix.** Errors of the disk keep their cause. EIO, ESTALE, timeouts, lost connections and a lack of descriptors may pass, and
are tried again as a bucket's are.

**Cost.** A job on a disk that is broken for good fails after a minute, and not at once.

**Tests.** `test_one_error_of_a_folder_does_not_fail_a_job` in `tests/input/test_listings.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
