# A trial scan that was passed over was redone

**Showed.** After a worker's loss, the first scan for a `LIMIT` ran again, although it had found too little and nothing read it.

**Cause.** To the scheduler, a stage is needed until it has a reader. The planner drops the trial without one.

**Still open.** We tried having `enough_rows` run a stage that reads the trial into `Sink::Discard`. That spared the rerun, for one more small stage after each such trial.
But `test_what_sql_leaves_open_is_the_same_in_a_rerun` then failed, since it expects every stage that has a reader to run again. We took it back.
To keep it, that test would have to follow the reads back from the stage that writes.

**Tests.** `test_a_loss_does_not_rerun_a_trial_that_nothing_reads`, which is expected to fail.

**Found by** independent testing of recovery.
