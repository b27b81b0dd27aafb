# A secret under a name that we did not know was stored, and shown to other users

**Showed** with `read_parquet('...', pw => 'KEY')`, `CALL login(KEY)` or `s3://b/f?pw=KEY`. The error quoted the key, and went into the
job log, the history, the events and the coordinator's log. An unused table with `OPTIONS ('pw' 'KEY')` was even accepted, and so
shown whole, as was a `SET` in a comment.

**Cause.** Keys were found by the names beside them. No list of names is complete.

**Fix.** The error of a script that is refused is kept in memory alone, for the job's owner and for admins (`refusals.rs`). All that is
stored or shown to others is the line and the column. The options and URLs of a script's tables are checked even if the query does not
use them, and a name in a bucket cannot go on with `?name=`. The known spellings are now hidden in accepted scripts too.

What is left cannot be cured: in a script that is valid, such as `SELECT 'KEY'`, nothing tells a key from other text, and users
are promised each other's scripts.

**Cost.** Other users and the operator's log do not learn why a script was refused, nor does its owner after a change of coordinator.
`reweave explain` gives the reason again. An unused table with a wrong option is refused.

**Tests.** `test_a_secret_under_an_unknown_name_is_shown_only_to_whoever_sent_it` and the one after it in `tests/sharing/test_security.py`.

**Found by** reviewing and testing the engine after 63ed452.
