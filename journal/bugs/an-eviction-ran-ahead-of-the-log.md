# An eviction ran ahead of the job log

**Showed.** A filling disk evicted an output whose readers had just finished. The coordinator died before it had logged that, and its successor redid the output.

**Cause.** Orders leave before the records behind them are durable.

**Tried, and left out.** `Order::Drop` was made to wait for the log, as `ForgetJob` does. The test then passed, and so did the simulator's. But by reading, a later `Launch` or
`Copy` of that task overtakes the held order, which then deletes the new output, or ends the copy without a word. That could be mended. What remains is that the scheduler counts the room as
free at once, so any slow write of the log could fill small disks. A slow write is far more common than a death within one.

**It seemed mended for a while.** Once disks kept a job's lineage, the test passed, and lost its mark. But it passed with no `output_dropped` at all, as it still does with `--overflow none`.
With the default store the scan is saved and deleted, and the successor has not heard of the save. Not tried: a worker could name its saves when it connects, as it does its outputs.

**Tests.** `test_a_takeover_redoes_no_logged_task_whose_worker_is_well` is expected to fail.

**Found by** the audit, and reproduced by independent testing at 31fb1c37.
