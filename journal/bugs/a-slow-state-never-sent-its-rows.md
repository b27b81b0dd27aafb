# A client could never fetch rows from a slow `--state`

**Showed.** With `--state` in a bucket that sent 0.5 MB/s, `reweave run` exited with 75, "no coordinator answers", although the job had succeeded.
Twelve clients that shared 10 MB/s starved each other in the same way.

**Cause.** The coordinator reads a whole part before it answers. The client hung up after 6 s, which stopped that read, and began it again.

**Fix.** Each try for a part waits about twice as long as the last.

**What failed.** The client first gave up after its longest wait, although another address had come back meanwhile, as the testing of the fix found. Now a short
round ends it (`test_a_long_wait_for_a_hung_address_does_not_hide_one_that_is_back`).

**Cost.** A client whose coordinator hangs while it fetches rows may take about twice its `--patience` to give up, and longer to turn to a standby.
A part that takes longer than most of `--patience` to read still needs a larger one.

**Test.** `test_rows_arrive_from_a_state_that_is_slow_to_send_them`.

**Found by** the testing of the clients and of the core, each alone.
