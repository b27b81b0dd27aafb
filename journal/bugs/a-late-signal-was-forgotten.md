# `reweave sql` went on to its next file after a signal

**Showed** when SIGTERM came too late to cancel the last `COPY` of one file. The next file's ran too, and the exit code was 0.

**Cause.** Each file had its own memory of signals.

**Fix.** The session has one. At the prompt it is cleared for each line.

**Cost.** None.

**Tests.** `test_a_signal_that_is_too_late_for_one_file_stops_the_shell_before_the_next` in `tests/commit/test_exit_codes.py`.

**Found by** reviewing and testing the engine after 63ed452.
