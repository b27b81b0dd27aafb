# `reweave sql FILE` ignored SIGTERM and Ctrl-C while it waited for standard input

**Showed** with a pipe that stayed open. The shell went on waiting, and would have run whatever came later.

**Cause.** Each file had a listener of its own. A signal's handler outlives its listener, so a signal that came while there was none was lost.

**Fix.** One listener lasts for all files and standard input, which is read beside it.

**Cost.** A shell that is stopped as it waits for input exits with 1, or with 75 after a commit, and no longer by the signal.

**Test.** `test_a_signal_stops_the_shell_while_it_waits_for_input_after_a_file` in `tests/commit/test_exit_codes.py`.

**At the prompt** of an interactive shell, SIGTERM was lost in the same way after the first statement, and during a query it only cancelled that.
The shell now listens for it throughout, and reads keys on another thread. It restores the terminal, and exits as above
(`test_sigterm_ends_the_session` in `tests/clients/test_shell.py`).

**Found by** reading the shell, as far as the prompt goes.
How the first case was found was not recorded.
