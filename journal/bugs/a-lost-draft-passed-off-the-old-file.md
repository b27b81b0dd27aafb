# An export whose draft was lost exited with 0, and left yesterday's file

**Showed** when the draft was deleted between the verdict and its move.

**Cause.** A missing draft counted as moved if any file had the name.

**Fix.** The verdict records each draft's size and digest. Unless the store has confirmed the move to this very process, the file must have those
bytes. Otherwise the job is `unknown`, and the next export goes ahead. A verdict of 31fb1c37 has no digest, and is judged as before.

**Tests.** `test_an_old_file_of_the_same_size_does_not_pass_for_a_lost_draft_or_hold_up_the_next`,
`test_a_verdict_of_the_last_release_is_finished_and_counts`.

**Found by** independent testing of the clients, at 31fb1c37.
