# A secret could be read once its link was pointed at another name

**Showed** when `--users` was a link, was pointed from `users.1` to `users.2` in a readable prefix, and a user read the admin's token.

**Cause.** Links were resolved only for a path with the name of the link, or of its target at the start.

**Fix.** A secret that is a link as the server starts is resolved at every check. A plain file that is later replaced by a link to another name is not
followed until a restart. Resolving all of a server's files at every check would let one hung mount stop every script.

**Cost.** For each such link, one more resolution for each local file that is listed or opened.

**Tests.** `test_a_users_file_stays_secret_when_its_link_is_pointed_at_a_new_one`.

**Found by** independent testing of the fixes to rights, at 81c1925e.
