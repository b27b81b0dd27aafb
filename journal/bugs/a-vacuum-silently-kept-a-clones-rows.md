# A forced `VACUUM` silently kept the rows of a dropped clone

**Showed.** Rows were deleted, and a `VACUUM ... FORCE` gave 0. Their files stayed without a word, since a shallow clone had them, although that clone had been dropped.

**Cause.** A `DROP` of a registered clone leaves its log, and so its note in the source. Whoever deletes from the source spares what each noted clone has.

**Fix.** A forced `VACUUM` gives a note if a clone has any file of its table, and says how to give the clone up. The `DROP` still leaves the note: the clone can be read by its path, or registered elsewhere, and would lose its rows.

**Cost.** One more listing of the notes for each forced `VACUUM`, and a reading of each clone's log.

**Tests.** `test_a_forced_vacuum_erases_deleted_rows_after_their_clone_was_dropped_or_says_that_it_has_not`.

**Found by** the tester of the fixes to storage.
