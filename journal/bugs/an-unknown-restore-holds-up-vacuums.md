# An `unknown` RESTORE holds up each VACUUM of its path

**Showed.** A table was deleted and made anew under a queued `RESTORE`. A `VACUUM` of the new one then did not end, and gave no reason.

**Cause.** A `RESTORE` keeps its path's turn to clean up during its whole decision, also while it only waits.

**Fix.** It gives the turn up while its table is missing or replaced, and takes it again for each reading, which then starts from nothing.
It still keeps the turn while its own table is there but cannot tell, since its commit may be on the way.

**Cost.** None.

**Tests.** `test_a_restore_whose_table_was_made_anew_does_not_hold_up_its_vacuum`.

**Found by** independent testing of the core, at 5706267c.
