# A successor made a reported failure `unknown` again, and an outage kept a job for ever

**Showed.** A `COPY` to a new table exited with 1, its user removed the empty folder, and the coordinator was replaced before it had archived the job. The job was then
`unknown` for all of `--retention`. An ended job whose store stayed down was never forgotten at all.

**Cause.** The log did not say that [the marker was seen to be gone](an-old-state-undid-a-cancel.md), so a successor looked again. And `--retention` was consulted only after
errors that were no outage.

**Fix.** `Barred` is logged once the marker is gone, and only then are clients told. A successor that replays it does not look again. `--retention` ends the wait after any error.
A first fix went by the history, which may have no room for the job, and is written only after clients are told.

**Cost.** One more kind of record, and one more write of the log before the failure or the cancel of a `COPY` is told.

**Tests.** The tests of an end that waits for the table, in `tests/commit/test_state.py`.

**Found by** the testing of the fixes to commits, and during development, as to the first fix.
