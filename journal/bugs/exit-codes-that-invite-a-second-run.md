# Exit codes and advice invited a second run of a job that had committed

**Showed.** `run` exited with 2 when tokens were changed or a proxy answered 4xx, and with 1 when a signal came just
after the commit. The guide then said to use a new id, which doubled an append. `reweave sql` advised a retry that could
not attach, exited with 0 after a closed pipe without running its later statements, and with 1 or 2 although an earlier
statement had committed. Python returned an empty table for a failed job where SIGCHLD is ignored.

**Cause.** The exit code came from the last error that the client met, and not from what it knew of the job.

**Fix.** Once a request may have arrived, only the job's own status gives 1 or 2, and every other problem gives 75. An
answer that is not a coordinator's counts as none. A signal can end the printing of rows, which a COPY does not have.
The shell goes on after a closed pipe, and gives 75 for a failure after a commit. Flight SQL answers UNKNOWN, which
drivers do not retry. The program tells Python its job's id and its exit code itself. The error for a reused id advises
a new one only if the old job failed, and the guides' advice is mended.

**Cost.** An address at which some other HTTP server answers now gives 75 after `--patience`, and not 2 at once.

**Tests.** `tests/commit/test_exit_codes.py`, and the two tests of SIGCHLD and of a killed program in `tests/project/test_wheel.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
