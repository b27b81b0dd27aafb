# A crash keeps a failure from its retry

**Showed.** If a coordinator dies as it writes a failure's abort, `--retry-failed` does not run that id again. Use `--retry`.

**Cause.** A successor cannot tell its predecessor's abort from another cluster's cancel.

**Fix.** None was tried.

**Tests.** Expected to fail: `test_retry_failed_runs_a_failure_whose_coordinator_died_while_it_wrote_the_abort`.

**Found by** independent testing of the second fixes, at 65ace717.
