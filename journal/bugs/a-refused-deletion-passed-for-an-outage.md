# A bucket's refusal to delete passed for an outage

**Showed** where a policy allows writing but not deleting. Every `COPY` committed its rows, and then stayed `unknown`, with exit 75. No cancel became final.

**Cause.** The library deletes by `DeleteObjects`, which S3 refuses key by key inside an answer of 200. An error without a status of 4xx counted as an outage. So
the marker was never overwritten, as it is where it cannot be deleted.

**Fix.** A key's `AccessDenied` is final. It was tried against a proxy that gives S3's documented answer, and not against S3.

**Cost.** None.

**What is left.** A server that lacks `DeleteObjects`, and answers 501, still holds a `COPY` in this way. Taking that for final too was tried. But the library
first repeats each such request by itself, so three tiny jobs took 77 s, and a cancel still gave 75 in one run of two. It was undone.

**Test.** `test_jobs_end_in_a_bucket_that_deletes_nothing` in `tests/commit/test_once.py`, which is expected to fail for 501.

**Found by** the testing of the core.
