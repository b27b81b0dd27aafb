# A client hung if its pipe filled just before a message

**Found** by independent testing of the known bugs, at 31fb1c37.

**Showed** with `2>&1` and a pager that took one more page after SIGTERM.

**Cause.** [The earlier fix](a-full-pipe-held-a-client.md) waited for room and then wrote, and the rows could take the room in between.

**Fix.** A message is written by a thread, which is abandoned after a signal if the pipe is full. The second test forces the timing.

**Cost.** A thread for each message. If none can be started, the message is written directly.

**Tests.** `test_sigterm_ends_a_client_whose_reader_takes_one_more_page`, `test_sigterm_ends_a_client_whose_pipe_fills_just_before_its_last_message`.
