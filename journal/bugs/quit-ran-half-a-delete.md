# `quit;` ran half a `DELETE`

**Found** by independent testing of the clients, at 27b68234.

**Showed** as an empty table after `DELETE FROM t`, Enter, and `quit;` in the shell.

**Cause.** Inside a statement the word is no command, and so was the table's alias.

**Fix.** The prompt runs no statement whose last line is just `quit`, `exit` or `help`. Refusing every unused alias of a `DELETE` would refuse sound SQL, and miss `INSERT OVERWRITE t FROM u`.

**Cost.** A column of such a name must be indented if it ends a statement on a line of its own.

**Test.** `test_a_command_to_leave_does_not_run_half_a_statement`.
