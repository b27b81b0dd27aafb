# A late write let a replaced coordinator commit a job that had failed

**Showed** after two faults and a race. A write of a job's marker failed, and was repeated. The coordinator logged its intent, and was paused before its try marker
arrived. Its successor met a new constraint, removed the marker, and failed the job. Then the bucket applied the failed write, the constraint was dropped, and another job appended.
The first coordinator woke, and reached the table sooner than `--state`. It found the marker, and committed an overwrite by no rows, which wiped out the other job's.

**Cause.** A successor that finds no try marker aborts a job without a commit. Only the marker's absence then stopped its predecessor, and a late write can undo that.

**Fix.** Between writing its try marker and looking for the marker, a coordinator writes the job log, which is fenced. If that succeeds, any successor comes later, sees the try marker, and
aborts the job by a commit. If it fails, the term ends without a try. The entry may be empty, like one that renews the lease, so no format changes.

Aborting every inherited intent by a commit would do too, but failed jobs would then leave versions, and empty tables, where they now leave none.
A restored `--state` has no fence, so [that case](a-late-write-brought-a-marker-back.md) is still open.

**Cost.** One more write of the job log for each `COPY` of a cluster, which has not been timed. A job whose `--state` stops just after its intent now commits only once that is back.

**Test.** `test_a_replaced_coordinator_does_not_commit_a_failed_job_whose_marker_has_come_back` in `tests/commit/test_commit_faults.py`.

**Found by** following up earlier leads.
