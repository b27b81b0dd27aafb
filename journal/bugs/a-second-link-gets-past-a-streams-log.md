# A second link gets past a stream's log

**Showed.** A folder has a link to a whole Spark stream, and one to its partition. A declared table of that folder has the rows of a failed batch too.

**Cause.** `linked_places` checks one file for each real folder, and that one is spelled below the log.

**Still open.** No fix has been tried, for lack of time. The one to try is to check each spelling of a folder.

**Tests.** `test_a_link_to_a_whole_stream_does_not_let_another_past_its_log`, in `tests/input/test_chosen_files.py`, is expected to fail.

**Found by** independent testing of the readers, at 9e588818.
