# Different partition folders had one value

**Showed.** `k=10%de` and `k=10%da`, or `k=caf%E9` and `k=caf%E8`, were one group.

**Cause.** Escapes that made no UTF-8 were all decoded as U+FFFD.

**Fix.** Such a value is taken as it is written, as `100%` already was. A refusal would also have hit tables that merely lie below such a folder.

**Cost.** A value that was escaped in Latin-1 keeps its escapes.

**Test.** `test_folders_whose_escapes_are_no_utf8_keep_different_values`, in `tests/input/test_exact_reading.py`.

**Found by** the testing of the clients.
