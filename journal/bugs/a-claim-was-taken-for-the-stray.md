# The claim after a stray entry was taken for the stray

**Showed.** A coordinator passed over [a stray entry](a-stray-entry-discarded-the-job-log.md), and died with only its claim written.
Its successor forgot the jobs after all.

**Cause.** Of two entries that did not join, the later was always the stray.

**Fix.** It is the one with the higher floor.

**Tests.** `a_stray_entry_neither_counts_nor_moves_the_floor`.

**Found by** independent testing of the fixes to recovery, at 81c1925e. No release had it.
