# A long record ended every term on a slow `--state`

**Showed** with a `--state` that took each upload at 0.5 MB/s, and a job whose list of files had over 4 MiB. The coordinator stood down every 20 s without end. The job never
started, its client did not exit, and each `SELECT 1` took 15 to 47 s.

**Cause.** A batch was cut into entries of 4 MiB, whatever the store. Both copies of one must be written in 12 s, or in 6 s beside a standby. The job was still `preparing`, so the
next term forgot it, and `run` submitted it again.

**Fix.** A batch's first entry has 256 KiB. Each later one is sized to take 3 s at the speed of the last, up to twice that one's size, and up to 4 MiB. The same job now ends after
47 s, in one term. Small entries throughout would have made a large batch slow on every store with some latency.

**What failed.** That first took latency for a lack of bandwidth, as the testing of the fix found. Where each write took 1.6 s the entries never grew, and nobody was
answered for a minute. Now only the time beyond that of a small entry counts (`test_a_long_record_takes_few_entries_on_a_state_with_a_long_latency`).
That still left clients without an answer where the whole record took a minute, since the lease was renewed only after it. Now each entry renews it
(`test_a_coordinator_keeps_its_lease_while_it_writes_a_long_record`).

**Cost.** A large batch takes about four more entries. The format is the same.

**What is left.** The log is one sequence, so other jobs wait while a long record is written. Below about 45 kB/s, or 90 beside a standby, even the smallest entry is too slow.

**Test.** `test_a_long_record_reaches_a_slow_state_without_ending_the_term` in `tests/commit/test_state.py`.

**Found by** the testing of the core.
