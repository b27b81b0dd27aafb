# A restored backup left the jobs of a surviving `--state` unknown

**Showed** for each job that began after the backup, and was live when the warehouse was lost. `--retry`, `cancel` and `drain` gave 75.

**Cause.** The backup lacks the job's stake, and a run without its stake cannot tell whether a verdict was lost too.

**Not changed.** That wait is what keeps an id from committing twice. The guide's restore lacked a step, and now says to start with an empty `--state` then.

**Test.** `test_jobs_that_were_live_at_a_loss_run_on_the_restored_backup_with_an_empty_state` follows that step.

**Found by** independent testing of the operator's tools, at 27b68234.
