# A slow clock cost a dropped table its seven days

**Showed** when a machine that was 8 days behind dropped a table of a quiet catalog. The next `DROP` deleted its files.

**Cause.** The drop was dated by that clock, or by the catalog's previous commit, and before its job had waited in the queue.

**Fix.** The entry names the version that dropped it, and that version's file must be 7 days old by the store's clock too. Asking the store
for the time as the job is prepared would have missed the wait in the queue.

**Cost.** One or two requests for each table that is due.

**Tests.** `test_a_slow_clock_does_not_cost_a_dropped_table_its_seven_days`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
