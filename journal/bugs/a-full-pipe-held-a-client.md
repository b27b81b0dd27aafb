# A client ignored SIGTERM while its messages waited for a full pipe

**Showed** with `reweave run 2>&1 | less`.

**Cause.** Rows are written on a thread of their own, but messages are not. The one that says "interrupted" waited for the same reader. A signal that came during such
a wait was not even heard.

**Fix.** A message first waits for room in the pipe, a second at a time, and is dropped if a signal has come. The signal's handler itself notes that.

**Cost.** After a signal, a reader that pauses for a second misses messages. The exit code is as it was. If the rows take the room between the wait and the write,
and the reader then pauses for good, the client still waits.

**Tests.** `test_a_signal_stops_a_client_whose_messages_go_to_the_paused_reader_too` and the test after it in `tests/commit/test_exit_codes.py`.
