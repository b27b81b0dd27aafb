# A retry committed after a later `cancel` had given 0

**Showed** when the retry had asked about its id and was slow to send its job, or was queued on another cluster.

**Cause.** A cancel that met an ended run did nothing.

**Fix.** It aborts the id's next run if that has a stake, or if this coordinator has been asked by a retry that has yet to come.

**Not chosen:** to abort the next run on every cancel. Clients repeat that request, and each repeat would add a version to the table.

**What is left.** A cancel does not see a retry that had only asked the coordinator before a takeover, which then counts as later than the cancel.
[One that another cluster is preparing](a-cancel-missed-a-retry-in-preparation.md) was mended later.

**Tests.** `test_a_retry_does_not_commit_after_a_later_cancel_was_confirmed`, `tests/commit/test_cancel_holds.py`.

**Found by** the audits, which blamed their judge, and reproduced by independent testing of the known bugs, at 31fb1c37.
