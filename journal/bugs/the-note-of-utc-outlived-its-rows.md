# The note of UTC outlived its rows

**Showed.** After an overwrite with local times, `AT TIME ZONE` was refused with "holds times in UTC".

**Cause.** An overwrite dropped only added notes, and only in columns of text.

**Fix.** An overwrite of the whole table drops this note too, unless its own rows have it.

**Tests.** `test_local_times_that_replace_those_in_utc_are_not_called_utc`, `test_times_in_utc_that_replace_others_are_still_called_utc` in `tests/input/test_added_text.py`.

**Found by** independent testing of [the note on added text](../text-added-to-a-column.md), at eb0a960e.
