# A note made edits of other partitions conflict

**Showed.** After a load of the months `2027-01` and `2027-02` into a partitioned `TEXT` column, an edit of one month failed beside an edit of the other.

**Cause.** The check hid the filter in a function, so every partition counted as read.

**Fix.** Added text can give only the text's answer, so that answer says which partitions were read.

A column that was made from its file may take the values' answer, so there the commit evaluates the check itself for the partitions that have changed. If that fails, they count as read
(`test_edits_of_other_partitions_commit_in_a_table_that_a_file_made`).

**Tests.** `test_edits_of_other_partitions_commit_after_a_load_from_a_file` in `tests/input/test_added_text.py`.

**Found by** independent testing of [the note on added text](../text-added-to-a-column.md), at eb0a960e.
