# A retry that had had its first answer committed after a confirmed cancel

**Cause.** The coordinator learnt of a retry only by its second or third request.

**Fix.** A retry announces itself first, at the cost of a request.

**Tests.** `test_a_cancel_stops_a_retry_that_has_had_its_first_answer`.

**Found by** independent testing of the fixes to outcomes, at ae065515.
