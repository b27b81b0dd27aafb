# A commit file with only a newline was read as a commit that changes nothing

**Showed** as a query that lacked that commit's rows, with exit 0.

**Cause.** The check for [an empty commit](an-empty-commit-file-was-passed-over.md) went by the size, and a commit's seal is lost with its first line.

**Fix.** A JSON file of the log that has only blanks is refused as it is read.

**Tests.** `test_an_empty_commit_file_is_damage_unless_a_checkpoint_stands_for_it`.

**Found by** the tester of the latest fixes.
