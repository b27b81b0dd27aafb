# A version could not get its partition

**Showed.** In a declared column, the partition `1.10` could not be overwritten beside `1.1`, even with a cast.

**Cause.** The check for another spelling heeded the table's added note, which no cast reaches.

**Fix.** It heeds an added note only for dates. The rows' own note still counts, and the error names the cast.

**Tests.** `test_a_new_version_that_is_cast_to_text_gets_its_partition` in `tests/input/test_added_text.py`.

**Found by** independent testing of [the note on added text](../text-added-to-a-column.md), at eb0a960e.
