# A failed `RESTORE` kept rows from being erased

**Showed** when the store refused the write that follows its notice. Each later `VACUUM` spared the files.

**Cause.** Only a run with a verdict withdrew its notice.

**Fix.** It is also withdrawn when the claim fails, and again when the job is archived, however it ended. A failure to do so is logged.

**Cost.** One more request for each `RESTORE`.

**Tests.** `test_a_restore_that_has_failed_does_not_keep_rows_from_being_erased`.

**Found by** independent testing of the known bugs, at 31fb1c37.
