# JDBC does not cancel a write

**Found** by independent testing of the clients, at 27b68234.

**Shows** as a `DELETE` or an `INSERT` that runs on and commits after `cancel()` or its timeout.

**Cause.** For its update call the driver sends no cancel and does not hang up, as a server that only records shows. So nothing tells a server of it. The guide now sends people to `reweave cancel`.

**Tests.** `test_jdbc_neither_sends_a_cancel_for_a_write_nor_hangs_up`. `test_jdbc_cancels_a_write` is expected to fail.
