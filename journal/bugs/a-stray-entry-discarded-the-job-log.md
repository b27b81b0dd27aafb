# One late write made a restored job log forget its jobs

**Showed.** `--state` was restored from a backup, and the killed coordinator's last write landed after that. Jobs that had succeeded
were unknown, with their events. Their commits stayed. An earlier outside check met this as seed 13216, and it was wrongly put down to
the judge.

**Cause.** A successor took the floor from the highest entry, whether or not that followed on from the others.

**Fix.** Each entry names the claim of the one before it. One that does not join on counts for nothing, and the floor is the earlier
entry's. One that lies beyond missing entries cannot be told from damage, so the earlier floor is taken there too, as long as all above
it is still stored. Jobs that were live before such a gap are set aside, as at any gap, and ask their tables. A chain of hashes was the
first idea, but a damaged entry has no hash to name, and the entries after a gap must still count. The new field comes last, where
earlier releases ignore it.

**Cost.** One more read at each takeover, and some ten bytes an entry. If both copies of a claim are lost, the entry after it is part
of that gap. Every missing entry is asked for, so a stray far beyond a very old backup makes one start slow.

**Tests.** `test_a_late_write_does_not_make_a_restored_state_forget_its_jobs` in `tests/commit/test_stray_log_entries.py`, and
`a_stray_entry_neither_counts_nor_moves_the_floor`.

**Found by** independent testing of the known bugs, at 31fb1c37.
