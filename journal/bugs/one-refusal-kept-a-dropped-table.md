# One refused deletion kept a dropped table for good

**Showed** when the store refused for a moment. No later `DROP` deleted the rows.

**Cause.** The commit removed the entry, and the folder was then deleted once, by the only job that knew of it.

**Fix.** The commit leaves a bare entry. Each later `DROP` deletes the folder again, and removes the entry only once it finds that empty.

**Cost.** An entry lasts for one more `DROP`, which lists its folder.

**Tests.** `test_one_refusal_does_not_keep_a_dropped_table_for_good`.

**Found by** independent testing of the known bugs, at 31fb1c37.
