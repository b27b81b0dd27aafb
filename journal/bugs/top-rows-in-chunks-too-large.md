# The top rows of each key did not fit a smaller worker

**Showed.** A query for each key's first row failed for lack of memory, once a small worker had replaced the large one that it was
planned for.

**Cause.** Rows were ranked in chunks of the plan's size, whatever the task had.

**Fix.** A chunk is a sixteenth of the memory that the task is held to, as the plan's is.

**Tests.** `test_a_smaller_worker_that_is_the_last_finds_the_top_rows_of_each_key` in `tests/recovery/test_unlike_workers.py`.

**Found by** independent testing of recovery, at 31fb1c37.
