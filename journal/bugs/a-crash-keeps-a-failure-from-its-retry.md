# A crash keeps a failure from its retry

**Showed.** If a coordinator died as it wrote a failure's abort, `--retry-failed` did not run that id again.

**Cause.** A successor could not tell its predecessor's abort from another cluster's cancel.

**Fix.** Once the table has been read without an abort, the job log notes that one is about to be sent. Trusting each logged failure instead would
undo a cancel that came before it. The record takes the place of one of format 9 that meant nearly the same, and that later releases pass over.

**Cost.** A failure waits for one more write of the job log, for 2 s at most.

**Tests.** `test_retry_failed_runs_a_failure_whose_coordinator_died_while_it_wrote_the_abort`.

**Found by** independent testing of the second fixes, at 65ace717.

**Undone.** Independent testing showed that a successor then took another cluster's abort for its own, so `--retry-failed` undid a confirmed cancel. That is worse than the bug, which is
open again. A nonce in both the record and the abort could tell them apart.
