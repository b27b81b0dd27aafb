# An id that had committed could still exit with 1

**Showed** when it was run again without a cluster that remembered it, and its table denied access, or was down while the run was
cancelled. A cluster also repeated its own failure of an id that another run had committed since, and advised a new id. And a `COPY`
to a store that never answered kept its client for ever.

**Cause.** The first look at the table took a denial for the job's own failure, and waited out an outage without telling anybody. A
cancel waited only 3 s for it. A failure that was on record was never checked against the table.

**Fix.** A submission says whether its id was made up just then. Such an id has no past, so its job skips that look, and fails as a
query would. With any other, a denial or 90 s of outage make the job `unknown`, and it keeps asking. Before a cluster repeats a
failure or a cancel, it asks the table, and a commit there replaces the record. If the job was cancelled before it was prepared and
the table does not answer, the exit code is 75.

**Cost.** With `--job-id`, wrong keys for the output give 75 where they gave 1, and the job runs once they are mended, unless it is
cancelled. Repeating a failed `COPY` costs a reading of its table, [however slow](a-failure-was-repeated-unchecked.md).
Submissions have the new field `has_new_id`.

**Tests.** `test_an_id_is_not_called_failed_while_its_table_may_not_be_read`, `test_a_cancel_does_not_give_exit_1_until_the_table_has_answered`
and `test_a_cluster_does_not_repeat_a_failure_of_an_id_that_has_committed` in `tests/commit/test_once.py`, and
`test_a_copy_to_a_store_that_stays_down_lets_its_client_go` in `tests/commit/test_commit_faults.py`.

**Found by** reviewing and testing the engine after 63ed452.
