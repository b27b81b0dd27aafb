# A coordinator acted on a `--state` that it could tell was old

**Showed** when `--state` came back as an earlier copy. The coordinator turned every worker away but took jobs, which waited for
ever. Or it ran a job that had since been cancelled.

**Cause.** A worker that had obeyed a later term was taken only for a sign that this coordinator had been replaced. Within one term,
workers knew nothing of how far the log had got.

**Fix.** Workers are told the log's newest entry, and name it when they join. If it is not below this term's claim, the coordinator
sets aside every job that it inherited, gives the log a new identity and begins a new term. One that has merely been replaced is
fenced by that write. If every worker has restarted too they have no evidence, and [the job's marker](an-old-state-undid-a-cancel.md) decides.

**Cost.** One more message and one more field in the workers' protocol. The inherited jobs fail unless their tables have their commits.

**Tests.** `test_an_older_state_does_not_run_a_job_that_was_cancelled_since` and
`test_a_coordinator_on_a_state_from_before_its_predecessor_gets_its_workers` in `tests/commit/test_once.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
