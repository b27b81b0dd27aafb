# A confirmed append took a log past its limit

**Showed** as a table that no statement could read or repair.

**Cause.** The room for a commit was measured before the live files were replayed, and an append never replays them.

**Fix.** If the log and the commit have over 1 MiB together, the files are replayed and the new ones weighed. A commit that leaves no more files than it found is let through, so that a table can be compacted.

**Cost.** An append to a table of many thousand files now replays them. That was not timed. A smaller log whose checkpoint expands a thousandfold is still not weighed.

**Tests.** `test_a_confirmed_append_does_not_take_its_table_past_the_limit_of_the_log`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
