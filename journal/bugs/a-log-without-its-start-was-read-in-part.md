# A version whose first commits were gone was read in part

**Showed** as one row of three, with exit code 0.

**Cause.** The library replays whatever commits are left, if they have a protocol and metadata.

**Fix.** A version needs a checkpoint, or commits from 0 on.

**Cost.** None.

**Tests.** `test_a_delta_version_whose_first_commits_are_gone_is_not_read_in_part`.

**Found by** independent testing of the readers, at 31fb1c37.
