# A coordinator that stopped as it accepted a `COPY` left its marker behind

**Showed** as an empty `.reweave-…` file in the table's folder, each time that a `COPY` was submitted while `--state` was full.

**Cause.** The marker was made before the job log knew its name. Nobody else may remove such a file, since it looks like that of another cluster's live job.

**Fix.** The marker is logged before it is made. A successor that forgets the unprepared job removes it. A name that the client's next try would use again
is no cure: a late write of the first coordinator could then bring back the marker of a commit that was confirmed.

The removal was at first tried for ever, which kept a job that was cancelled meanwhile in the job log while its store was down. It is now given up after
`--retention` (`test_a_job_that_is_cancelled_as_its_marker_is_made_is_forgotten_although_its_store_stays_down` in `tests/commit/test_state.py`).

**What is left.** A run without a cluster has no successor, and a replaced coordinator's write may arrive after the removal. Neither file can be told from
a live job's, and neither does harm. A marker that [a late write brings back](a-late-write-brought-a-marker-back.md) can.

**Cost.** One more write of the job log for each `COPY` on a cluster. The log has the new record `Marking`. An earlier build takes an entry with it for damage,
and sets the live jobs aside.

**Tests.** `test_a_coordinator_that_dies_before_it_has_logged_a_job_leaves_no_marker` in `tests/commit/test_once.py`. The one after it is expected to fail.

**Found by** the outside check, and the endless removal by the testing of the fixes to commits.
