# A table feature that came and went let a failed job commit

**Showed.** A coordinator was paused just before its commit. The table got a writer feature that Reweave does not know, so its successor failed the job.
The feature was dropped, another writer appended, and the first coordinator woke. Its overwrite wiped out those rows.

**Cause.** No abort can be committed under such a feature. That was thought to stop every other try too, but a try followed the commits in between, and
looked only at the last protocol.

**Fix.** A try stops at any commit that has a protocol, and the table is read afresh. The term is confirmed after each such reading, and not only after the
first. So a successor comes after the reading, and any feature that it meets stops the try.

**What failed.** At first no look for the marker followed the later confirmations. A table that was made anew during one got a commit on the old table's
versions, as the testing of this fix found (`test_a_table_that_is_made_anew_while_the_term_is_confirmed_again_stays_readable`).

**Cost.** One more write of the job log each time that a `COPY` has to read its table again before it commits. A writer that commits a protocol or a `VACUUM`
more often than such a round takes can starve the job, which then fails cleanly.

**Test.** `test_a_replaced_coordinator_does_not_commit_a_job_that_failed_for_a_passing_feature`.

**Found by** the testing of [the fix for a late write](a-late-write-let-a-replaced-coordinator-commit.md).
