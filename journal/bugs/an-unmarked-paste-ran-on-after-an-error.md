# An unmarked paste ran on after an error

**Found** by independent testing of the clients, at 27b68234.

**Showed** as a pasted `DELETE` that ran after the statement before it had failed, or had been cancelled, in a terminal that sends a paste as plain keys.

**Cause.** The shell gave up only the text that it had read. The rest waited in the editor's buffer and the terminal's.

**Fix.** After an error or a Ctrl-C the shell reads until the terminal has been quiet for 200 ms, drops that, and makes its editor anew.

The first fix read the descriptor, and so missed the buffer of `io::stdin`, through which the editor reads if `TERM` is `dumb` or `emacs`. Independent testing of 84b51b4a found that.
It now reads through that buffer, with the terminal set to end a read after that quiet.

**Cost.** That wait, and whatever was typed ahead. A paste that stalls for longer goes on.

**Tests.** `test_a_paste_that_the_terminal_does_not_mark_stops_too`, `test_a_paste_stops_on_a_terminal_without_editing`.
