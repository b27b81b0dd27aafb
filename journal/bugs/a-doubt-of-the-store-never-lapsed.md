# A doubt of the store never lapsed

**Showed.** In a transcript, a worker failed to prefetch a saved output. A minute later, one reader's word was enough to have that output redone.

**Cause.** [A job's doubt](each-missing-save-was-doubted-by-itself.md) was settled when the task that had been moved got its input. If no task was moved, it stayed open
for the rest of the job. We had feared a hang, but an open doubt only makes reports believed.

**Still open.** 84725905 let a doubt that had moved no task lapse after 30 s. But a reader may rest for 32 s between its tries, so a job whose outputs are really lost might then wait 30 s again.
With that rule, `test_missing_saved_outputs_are_redone_while_another_worker_is_busy` once ran out of time on a crowded machine. It does so without the rule too, if eight runs share one core. We could not tell the two apart, and left the rule out.
That failure had [a cause of its own](a-rerun-cleared-the-store-of-a-confirmed-doubt.md).

**Tests.** The simulator's `an_old_doubt_of_the_store_does_not_make_one_reader_believed`, which is expected to fail.

**Found by** reading the code, at 5706267c.

**Mended since.** Other workers now [check the output without a slot](../a-store-by-default.md#doubts), and no doubt outlives its check.
