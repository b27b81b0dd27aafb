# The same id did not finish a killed `VACUUM` whose verb came by `--set`

**Cause.** Only the script was searched for the word.

**Fix.** Its values are searched too.

**Test.** `test_the_same_id_finishes_a_killed_vacuum_that_came_as_a_parameter`.

**Found by** independent testing of the core, at 50d8d599.
