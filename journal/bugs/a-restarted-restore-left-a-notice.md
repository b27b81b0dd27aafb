# A restarted RESTORE left a notice

**Showed.** After it had succeeded, `DELETE` and `VACUUM` left the deleted rows' file.

**Cause.** The job was prepared twice, and withdrew only its second notice.

**Fix.** After its commit it withdraws the earlier notices for the same files too. One that fails after a restart still leaves the first, until that expires.

**Test.** `test_a_restore_that_has_outlasted_a_restart_does_not_keep_deleted_rows_from_a_vacuum`.

**Found by** independent testing, at 50d8d599.
