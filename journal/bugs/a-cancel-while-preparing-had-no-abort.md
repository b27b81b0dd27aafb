# An id that was cancelled while `preparing` committed elsewhere without `--retry`

**Showed** after `--state` was lost, or just once `--retention` had passed.

**Cause.** Only a prepared run wrote an abort.

**Fix.** `cancel` writes one itself if the id has none: a version, a gate where there is no table, or an export's record. Such a job's rights were
never checked, so nothing is written unless the user may change that table.

**Cost.** One more version of the table.

**Tests.** `test_an_id_that_was_cancelled_while_preparing_does_not_commit_elsewhere`, `tests/commit/test_cancel_holds.py`.

**Found by** the audits, and reproduced by independent testing of the known bugs, at 31fb1c37.
