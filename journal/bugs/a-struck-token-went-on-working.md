# A token that was struck from the users file went on working

**Showed** when its bearer still read and wrote ten seconds later.

**Cause.** The file was read only at the start.

**Fix.** It is read twice a second, and a text counts once two readings agree, so that a half-written file shuts nobody out. A faulty
certificate leaves the old one in force. The same rule would here have kept a struck token alive beside a typo, so each line stands by
itself. A cluster without prefixes admits no new user who is no admin, as it would not have started with one.

**Cost.** A user whose own line has a typo is refused until it is mended.

**Tests.** `test_a_token_that_is_struck_from_the_users_file_stops_working`, and
`test_a_typo_in_the_users_file_keeps_no_struck_token_in_force` with the one after it.

**Found by** independent testing of the known bugs, at 31fb1c37.
