# The coordinator ran out of ports against a store that was not on loopback

**Showed.** A `COPY` of 60,000 files never committed. Its check of the files failed after some 40,000 and began again, and the job log
was cut off each time. Linux reuses ports at once on loopback, which hid this from every test.

**Cause.** Only four idle connections to a server were kept, while the check makes 64 requests at once. So most requests opened a
connection, and left its port waiting for a minute.

**Fix.** Every idle connection is kept for its 15 s.

**Cost.** After a burst a process holds as many descriptors as the burst took, for those 15 s.

**Tests.** `test_a_copy_of_many_files_commits_to_a_store_that_is_not_on_loopback` in `tests/stores/test_connections.py`.

**Found by** independent testing of a whole cluster's record, at 31fb1c37.
