# Under the guide's limit on threads, queries stayed `preparing`

**Showed.** Forty analysts queried a table of 80 commits. Some queries never ended, even once the cluster was idle.

**Cause.** The Delta library reads all commits at once, and in a folder each read took a thread: some 60 for one planner, where the
guide counts 10. When a thread was refused, Tokio left the call to a busy one. The only busy one was the library's, which waited for
that call.

**Fix.** A replay reads two files of a folder at a time. And a planner or a coordinator makes an empty blocking call every 5 s, for
which Tokio tries again to start a thread.

**Cost.** On a distant mount, a log with many commits since its checkpoint takes longer to read.

**Tests.** `test_forty_analysts_queries_end_under_the_documented_limit_on_threads` in `tests/sharing/test_threads.py`. It depends on
chance only to fail.

**Found by** independent testing of crowds, at 31fb1c37.
