# Checkpoints dropped tombstones early, and large ones were never written

**Showed** as a `VACUUM` deleting a version that was within the table's retention of `30 days`, and as a table in a folder whose log
grew until Reweave refused it.

**Cause.** The kernel understands only `interval N unit`, takes 7 days for any other spelling, and goes by this machine's clock. It
uploads over 10 MB in parts, which our folders refuse, and we dropped the error.

**Fix.** We read the retention ourselves, take one that we cannot read to be endless, and add however far our clock is ahead of the
newest commit's time. The kernel is shown that, while the checkpoint keeps the property as it was. Transactions are never dropped.
The parts are collected and put at once, and a failure is logged.

**Cost.** A checkpoint is held in memory while it is written. `delta.setTransactionRetentionDuration` is left to other writers.

**Tests.** The section on checkpoints in `tests/output/test_delta_output.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
