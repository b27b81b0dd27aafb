# A forced `RESTORE` brought back a file that was being deleted

**Showed** as exit code 0, and a table that no query could read.

**Cause.** `FORCE` ignored every notice, since a notice did not tell whether its `VACUUM` was still at work.

**Fix.** Each try of the deletion has a notice of its own for as long as it runs, which `FORCE` does not override. Refusing for good after any committed `VACUUM` would be simpler, but files that were put back from a backup could then never be restored.

**Cost.** One more write and two listings for a `VACUUM`. The notice of one that was killed stays until another succeeds, an hour later at the earliest. The refusal names it.

**Tests.** `test_a_forced_restore_brings_back_no_file_that_a_running_vacuum_deletes`.

**Found by** independent testing of the known bugs, at 31fb1c37.
