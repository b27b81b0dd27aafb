# An id that had committed exited with 1 when its table's log could not be read

**Showed** when only a checkpoint named the id, when its own commit was cut short, zeroed or deleted, and when the store answered 400 to a token. A
cluster also repeated a failure on the strength of a slow lookup, which another client had begun before the commit, and while the
table was not mounted.

**Cause.** The search of an unreadable log took all that it could not read for the answer no.

**Fix.** The answer is no only if each version is shown to be another's, by its commit or by the `txn` actions of a checkpoint. Otherwise the job is
`unknown`. A 400, `EPERM` and `ELOOP` count as denials, and so does the absence of a table that the failed job saw. A lookup serves only the client that began it.

**Cost.** With `--job-id`, even a new id gives 75 on a table whose log has lost a version, and the job runs once that is mended. The id of a failed job
gives 75 once its table is deleted. Submissions have the new field `nonce`, and a status has `had_table`.

**Tests.** In `tests/commit/test_once.py`, from `test_an_id_that_only_a_checkpoint_names_is_not_called_failed_while_the_log_cannot_be_read` to
`test_a_failure_is_not_repeated_on_the_strength_of_a_look_that_began_before_the_commit`.

**Found by** reviewing and testing the engine after 63ed452.
