# A job made a commit that no reading could confirm

**Showed** in three ways. A `COPY` to a path with a folder named `_delta_log` in it committed, ran on, and could not be cancelled. One whose commit took
its table's log past 1 GiB, or was too heavy to decode, stayed `unknown`, and no other job could use the table.

**Cause.** Only a fresh reading confirms a commit, and nothing checked beforehand that it could. Delta's library passes over every commit below a
second `_delta_log`. The limits on a log bind our own commits too.

**Fix.** Such a path is refused before any work. A commit is weighed against the room that its log has left, and one of over 32 MiB is tried
in another process, before the job logs its intent.

**Cost.** A commit's text is made once more, and a large one is decoded once more.

**Tests.** `test_a_destination_in_a_folder_named_as_a_log_is_refused` in `tests/output/test_tables.py`. `test_a_commit_that_would_make_the_log_too_large_is_not_made`
and `test_a_commit_that_is_too_heavy_to_decode_is_not_made` in `tests/sharing/test_containment.py`.

**Found by** reviewing and testing the engine after 63ed452.
