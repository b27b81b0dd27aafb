# An id that had committed exited with 1 or 2 when its table was never heard

**Showed** in three ways. The planner process that looked for the id's commit ran out of memory, or was killed four times. A run without a cluster
could not start its own, as on a full disk. Or a run failed after another run of its id had committed, while the table's log could not be read.

**Cause.** Each reported the failure of this run as the outcome of the id, although the table had given no answer.

**Fix.** After a lookup has failed, a new process searches the log without replaying it. If that may name the id, or the search is killed too, the job is
`unknown`, and asks again. A run with `--job-id` that cannot start its cluster exits with 75. A job that fails notes whether its table was in doubt at the last look,
and its client then asks as any repeat of the id does.

**Cost.** A `COPY` with `--job-id` whose lookup fails is parsed twice, and its log is searched twice. A status has the new field `id_was_in_doubt`. A
run whose table's log is damaged while it runs may exit with 75, and no longer with 1.

**Tests.** In `tests/commit/test_once.py`, from `test_an_id_that_has_committed_is_not_called_failed_if_its_lookup_takes_too_much_memory` to
`test_a_run_that_fails_does_not_deny_the_commit_of_another_while_the_log_cannot_be_read`.

**Later** the third way came back in four more. The last look at the table timed out after 5 s, or was denied. A job that failed while it was prepared made no
last look. A cancelled run passed over a table that did not answer. And a run without `--job-id` took its id for new even on a coordinator that had come back without
its state, so an interrupt said that a job which had committed had not. The mechanism was that the client asked only when it had been given a reason.
It now asks after every failure or cancel, unless the id was made up for this run, and provably reached one coordinator once. `id_was_in_doubt` is gone.
That costs a reading of the table for each such `COPY`, and 75 for 1 while the table does not answer. The tests are the two after those above, and
`test_a_run_without_an_id_that_is_interrupted_finds_its_commit_although_the_state_is_lost`.

**Found by** reading the coordinator, as to the later ways, and the run without an id by the testing of the core.
How the first case was found was not recorded.
