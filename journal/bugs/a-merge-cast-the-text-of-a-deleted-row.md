# A `MERGE` cast the text of a row that it deleted

**Showed.** A feed of changes had empty text for the time of a deleted row, and `UPDATE SET *` in another clause failed to parse it.

**Cause.** A plain column got no guard, since it cannot fail. The cast to the table's type was put around it afterwards.

**Fix.** The cast is made first, and whatever is then more than a column is guarded.

**Tests.** `test_a_merge_casts_no_text_of_a_row_that_it_deletes`, in `tests/warehouse/test_edit_meaning.py`.

**Found by** independent testing of the edits, at 31fb1c37.
