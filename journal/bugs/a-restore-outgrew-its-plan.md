# A table of some 30,000 files could not be restored

**Found by** independent testing of the core, at 27b68234. 31fb1c37 does it too.

**Showed.** After a `TRUNCATE` of 28,000 files with 31 columns, `RESTORE` failed with "the query's constants would take over 64.0 MiB". No setting helped.

**Cause.** The destination holds each restored file with its statistics, and went whole into the last stage's plan. Only the commit needs that list.

**Fix.** The workers get the destination without it.

**Limit.** The list is still encoded within `--planning-memory`, so a larger table needs more of that. The limit was left, since the coordinator
puts the list into the job log, and nothing else bounds it. To do without, the commit would have to read the files from the table's log.

With 31 columns, 28,000 files pass with the default and 60,000 do not. 100,000 pass with 2 GiB, and the coordinator then peaked at 2.7 GiB.

**Tests.** `test_a_restore_is_not_bound_by_the_size_of_a_plan`, and for the limit `test_a_restore_is_not_bound_by_the_memory_for_planning`.
