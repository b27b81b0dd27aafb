# A job with missing saves stands still beside a busy worker

**Showed.** On a crowded machine, `test_missing_saved_outputs_are_redone_while_another_worker_is_busy` now and then runs out of its 75 s: in one of two runs of the whole suite at a load of 60 to 140, and
in 8 of 8 that share one core. In the run that we kept, 21 of 28 missing outputs were given up after the wait of 30 s, and 2 of 27 readers finished. Two more reports came in that second, and the job then stood still.

**One cause.** [A job's doubt](each-missing-save-was-doubted-by-itself.md) ends once the task that was moved has its input, since the store must have given that. But it also gets it by a rerun, so the next report
begins a new doubt, with another wait. The simulator shows that.

**What failed.** f4286000 kept a doubt open for 30 s after each believed report. Independent testing found two faults with it:

- The starved test still failed 8 times of 8. All 28 outputs had been redone, and the stage stood at 2 of 27 beside an idle worker. So there is a second cause, which we have not found. We suspect that the other readers' homes have moved to the busy worker.
- Two workers with outdated keys confirm each other, and so kept the doubt open.

| Three sound workers and two with outdated keys, on disks of 4 MB | Runs | Failed, or not done in 90 s |
|---|---|---|
| Without the change | 23 | 2 |
| Open for 30 s after each believed report | 12 | 5 |
| Open for 3 s after the first | 12 | 3 |

The samples are small, but a wait is better than a failure, so the change was undone. The first row is an open bug too. The test is unchanged, and may fail on an overloaded machine.

**Tests.** The simulator's `a_confirmed_doubt_of_the_store_is_not_raised_again_for_the_next_output` is expected to fail. The other two bugs show only by chance, and have no such test.

**Found by** the whole suite under load, at 11c32130, and by independent testing of f4286000.

**Mended since.** Other workers now [check the output without a slot](../a-store-by-default.md#doubts), and no doubt outlives its check.
