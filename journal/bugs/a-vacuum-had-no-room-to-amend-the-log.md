# A `VACUUM` of a full disk had no room to amend the log

**Showed** as exit code 75 after 90 s, when it had freed less than the largest commit takes.

**Cause.** [Erasing from the log](../erasing-from-a-log.md) needs a second copy of each file, and every error after the commit is tried again.

**Fix.** A file for which there is no room is left, with a warning. The next `VACUUM` finds it. Writing in place would show readers half a file.

**Cost.** Such a `VACUUM` gives 0 while the log still has some bounds.

**Test.** `test_a_vacuum_of_a_full_disk_ends_although_it_frees_less_than_a_commit_takes`.

**Found by** independent testing of the fixes to tables, after 50d8d599.
