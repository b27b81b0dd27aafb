# A script could read or replace a server's secrets

**Showed** when the users file lay inside a prefix, and a user read the admin's token with a query. So with the key of TLS, others' rows in
`--state`, and shuffle files. An export could replace the `--catalog` file.

**Cause.** The prefixes were the only rule. The coordinator logged a warning for two of these.

**Fix.** The storage layer refuses a server's own files wherever it checks the prefixes, and leaves them out of listings (`private.rs`).
Workers' folders go by their name, since the coordinator does not know them. Of `--state` only our own folders are closed, because it may be
in other use.

Refusing to start was the shorter way, but would not have covered a server without prefixes. Resolving the links once, at the start, would
have missed a secret that Kubernetes has replaced since.

**Cost.** A path with a name such as `events` or `users` has its links resolved once more. A user's own files in such a folder of `--state`
can no longer be read.

**Tests.** `test_a_user_cannot_read_the_users_file`, and the first two in `tests/sharing/test_own_files.py`.

**Found by** independent testing of the known bugs, at 31fb1c37.
