# A long chain of operators ended the shell

**Showed** with a view of `1+1+1…`, 200,000 terms long. `reweave sql` overflowed its stack, and the session's declarations were lost.

**Cause.** The shell parses each statement itself, to see whether it declares something, and did so on its main thread.

**Fix.** It parses on a thread whose stack grows with the statement.

**Cost.** One thread is started for each statement.

**Tests.** `test_the_shell_outlives_a_very_long_chain_of_operators` in `tests/clients/test_shell.py`.

**Found by** reviewing and testing the engine after 63ed452.
