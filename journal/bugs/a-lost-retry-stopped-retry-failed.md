# After a retry was lost with its coordinator, `--retry-failed` never ran the id again

**Showed** if the coordinator died while the retry was prepared, and its client did not outlast that.

**Cause.** A failure is struck from the history before its retry is accepted, and a successor forgets a job that was not prepared. So the id had no failure on record.

**Fix.** The entry that strikes a failure keeps its user and its number of runs. While that is the id's latest, `--retry-failed` steps over so many aborts, and no later one.

**Tests.** `test_retry_failed_runs_a_failure_whose_retry_was_lost_while_it_was_prepared`.

**Found by** independent testing of the core, at 5706267c.
