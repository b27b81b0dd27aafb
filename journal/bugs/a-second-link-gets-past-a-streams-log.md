# A second link gets past a stream's log

**Showed.** A folder has a link to a whole Spark stream, and one to its partition. A declared table of that folder has the rows of a failed batch too.

**Cause.** `linked_places` checks one file for each real folder, and that one is spelled below the log.

**Fix.** It checks one for each spelling of a folder.

**Cost.** A few more looks at the disk for each folder that holds links.

**Tests.** `test_a_link_to_a_whole_stream_does_not_let_another_past_its_log`, in `tests/input/test_chosen_files.py`.

**Found by** independent testing of the readers, at 9e588818.
