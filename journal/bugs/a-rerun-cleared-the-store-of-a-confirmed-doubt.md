# A rerun cleared the store of a confirmed doubt

**Showed.** On a crowded machine, `test_missing_saved_outputs_are_redone_while_another_worker_is_busy` now and then ran out of its 75 s. In the run that we kept, 21 of 28 missing outputs were given up after the
wait of 30 s, and two readers finished. Two more reports came in that same second, and the job then stood still.

**Cause.** [A job's doubt](each-missing-save-was-doubted-by-itself.md) ends once the task that was moved has its input, since the store must have given that. But it also gets it by a rerun. So the next report
began a new doubt, with another wait for the busy worker. On a quiet machine all reports come before that task starts.

**A wrong guess.** We had put the failure down to the load, since the unfixed program showed it too.

**Fix.** After a report has been believed, the doubt stays open for 30 s.

**Cost.** In that time one reader's word has an output redone.

**Tests.** The simulator's `a_confirmed_doubt_of_the_store_is_not_raised_again_for_the_next_output`. The test above is unchanged.

**Found by** the whole suite under load, at 11c32130.
