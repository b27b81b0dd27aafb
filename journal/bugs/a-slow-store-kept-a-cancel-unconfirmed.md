# A slow store kept a cancel from being confirmed

**Showed.** While each request to the bucket took 500 ms, `cancel` of a job that had ended, or was being prepared, gave 75 every time. The job did stop.

**Cause.** Since a cancel asks the id's table, it takes more than the 4 s for which a request waits. The lookup goes on, but with the default `--patience` nobody comes for its answer.

**Still open.** No fix was built. To have the client ask on would also hold it for five minutes on a store that hangs, which looks the same at first.

**Tests.** `test_a_cancel_is_confirmed_on_a_slow_store` is expected to fail.

**Found by** independent testing of the core under faults, at 5706267c.
