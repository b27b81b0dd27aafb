# When bad lines, or one bad worker, should fail a job

These were decided by reasoning, not by measuring. Each has a test in `test_bad_input.py` or `test_storage_errors.py`.

**The share of malformed lines is judged for each table, once the last stage has finished.** Over the whole job, 200 billion
good scans would excuse a table of hubs with no good line, and the join would come out empty. For each file or task, one
spoilt file among 400,000 would fail the night, and the verdict would depend on how the scan was cut. The cost is that a
hopeless job runs to its end. Ten lines are always allowed, but not if they are all that the table has.

**A task that storage refuses is tried on other workers.** A worker cannot tell a deleted file from a missing mount, or a
revoked key from its own wrong one. So the task avoids each worker that was refused, with no pause, and the job fails once
16 have been, or all. The workers are blamed, and rested, only when the task then succeeds elsewhere. Blaming them at once
would let one analyst's query of deleted files rest the whole cluster.

**A refusal is sent twice more** by the HTTP client, after 10 and 100 ms. That covers every caller at once: listings, the
job log and commits. An `ExpiredToken` that lasts counts as an outage, since the next request may have a renewed token.

**Pruning goes by a list of casts that keep order**, and not by a list of those that do not. A time of day was the reported
case. Looking for its relatives found a second: an integer as a Boolean, where -1 and 300 are true and 0 between them is not.
