# A former admin's queued `DROP` committed

**Showed** when another user's table was dropped after `admin` had been struck from the dropper's line.

**Cause.** An edit of the catalog was judged again at its commit, but with the user as they were when it was prepared.

**Fix.** If they are no longer an admin, it is also judged as a plain user's. Their edits of what is their own still commit.

**Cost.** A former admin's queued registration fails even if anybody might make it. `--retry` judges it anew.

**Tests.** `test_a_former_admins_queued_statements_commit_only_if_they_take_no_admin`.

**Found by** independent testing of the fixes to rights, at 81c1925e.
