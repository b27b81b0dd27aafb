# One user's error could command another's terminal

**Showed** with a query whose error quoted an escape sequence. `reweave status` printed it as it was, to whoever asked.

**Cause.** Errors quote values, and every user may see them.

**Fix.** `reweave status` prints a replacement character for each control character but line breaks and tabs.

**Cost.** None. `--json` still has the exact text, escaped.

**Tests.** `test_one_users_error_cannot_command_anothers_terminal` in `tests/sharing/test_security.py`.

**Found by** reviewing and testing the engine after 63ed452.
