# A committed id gave 75 after a `RESTORE` and a `VACUUM`

**Showed** for good, with a request to repair a sound table.

**Cause.** Any `RESTORE` that had removed a file which is now missing counted as the repair of a broken commit.

**Fix.** Our `RESTORE` records which files it found lost. Another program's counts as a repair only until a `VACUUM` follows it in the log.

**Cost.** A `RESTORE` looks for each file of ours that it removes.

**Tests.** `test_an_id_keeps_its_outcome_after_a_restore_and_a_vacuum`, `test_a_committed_id_still_gives_0_after_a_restore_and_a_vacuum`.

**Found by** independent testing of the edits and of the clients' record, at 31fb1c37.
