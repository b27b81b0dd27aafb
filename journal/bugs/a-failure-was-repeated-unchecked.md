# An id that had committed exited with 1 when its table was slow or its records were hard to read

**Showed** in five ways. A cluster repeated a failure on record if the table took over 4 s to show another run's commit, or denied access. A file
of the table's log was cleaned away while it was read. A later commit was cut short, or used an unknown feature. A run was cancelled after another had committed. Or the id's file in the
history was deleted; if that was damaged, the id gave 75 or hung until it expired.

**Cause.** Each took the lack of an answer for the answer no.

**Fix.** A failure is repeated only once the table has answered. The lookup goes on between the client's requests, so a slow table does answer.
A cancelled run asks too, and an edited script is not advised a new id if the old one has committed.
A reading that misses a file is repeated. A log that cannot be replayed is searched as text, and if it names the id the job is `unknown`. A
job whose record in the history is unusable is forgotten, so its id asks the table.

**Cost.** The id of a failed job gives 75 while its table is down. [More ways](a-damaged-log-denied-a-commit.md) were found later.

**Tests.** `test_a_cancelled_run_reports_the_commit_that_another_run_of_its_id_has_made`,
`test_a_failure_is_not_repeated_until_the_table_has_answered`, `test_an_id_whose_record_in_the_history_is_lost_asks_its_table` and
the two `test_an_id_that_has_committed_is_not_called_failed_…` in `tests/commit/test_once.py`.

**Found by** reviewing and testing the engine after 63ed452.
