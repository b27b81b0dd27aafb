# The shell changed pasted text, and ran it on after an error

**Showed** when a pasted `IN` list of 2,500 ids that followed another statement counted 743. A tab in quotes became a space. And a pasted
`COPY` committed although the statement before it had failed, or had been cancelled with Ctrl-C.

**Cause.** A paste was taken key by key, so each statement ran as soon as its line had come. Meanwhile the terminal gathered lines again, and
Linux drops all but 4,095 bytes of one.

**Fix.** A paste goes into the editor whole and unchanged, and runs as one script when Enter is pressed. The terminal gathers no lines
as long as the shell runs. At first a paste with a command such as `.format` ran nothing, so commands are now cut out of it.

**Cost.** A paste needs an Enter. The cursor may be drawn in the wrong place
after a tab. A Ctrl-C behind more than 4 KB of text that was typed ahead waits for the prompt. Text that the terminal does not mark as pasted,
which includes any that comes while a statement runs, is still taken as typed: each line runs on its own [until one fails](an-unmarked-paste-ran-on-after-an-error.md), and a tab after a name completes it.

**Tests.** `test_pasted_text_keeps_its_tabs_and_stops_at_an_error`, `test_commands_may_be_pasted_with_statements` and `test_a_long_line_that_comes_while_a_statement_runs_is_not_cut` in
`tests/clients/test_shell.py`.

**Found by** the testing of clients, on 87c7c20, and the pasted commands by the testing of that fix.
