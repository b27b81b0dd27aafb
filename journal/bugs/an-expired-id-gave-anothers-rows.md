# An id that had expired gave its former job's rows

**Showed** when the store answered one read late, just as `--retention` ended. The id's next job, even another user's, was given the earlier
rows.

**Cause.** The late list of parts went into a cache that went by the id alone. A late status could have been kept for the next job in the
same way.

**Fix.** A job is known by its id and the time at which it was archived. Each reading of the history checks afterwards that this job is
still there.

**Cost.** None.

**Tests.** Both in `tests/sharing/test_expired_ids.py`.

**Found by** independent testing of clients' records and of the operator's tools, at 31fb1c37.
