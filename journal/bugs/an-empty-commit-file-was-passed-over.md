# A commit file without bytes was read as a commit that changes nothing

**Showed** as a query that lacked that commit's rows, with exit 0, and as an id that appended again.

**Cause.** A crash leaves such a file of a commit that its writer did not sync. The library only logs a warning.

**Fix.** A version that needs such a file is refused, for reading and for writing.

**Cost.** Other programs may read that table. To accept the loss, have one of them write a checkpoint.

**Tests.** `test_an_empty_commit_file_is_damage_unless_a_checkpoint_stands_for_it` in `tests/input/test_delta_input.py`.

**Found by** reviewing and testing the engine after 63ed452.
