# One user's views closed the catalog for good

**Showed** after some 260 views of 1 MB. No statement could change the catalog, not even an admin's `DROP`.

**Cause.** Nothing bounded the entries, and their checkpoint grew past what the coordinator will decode.

**Fix.** An entry, a user and the whole catalog have limits, which are judged with each version that an edit tries for (`limits.rs`). Only a
change that adds bytes is refused. Counting by owner alone would have let a user hand views to a made-up name, or fill another's share. So
an entry that is given away counts against its giver.

**Cost.** Past 16 MiB in all, each such change by a user who is no admin decodes every entry.

**Tests.** `test_one_users_views_do_not_close_the_catalog_for_good` and `test_what_a_user_gives_away_counts_against_their_own_limit`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
