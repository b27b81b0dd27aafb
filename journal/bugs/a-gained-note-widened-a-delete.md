# A note that a column gained widened a DELETE

**Showed.** A user who might only insert loaded no row from a file with `3:16`. The owner's `DELETE WHERE ref = '1:10'` then also took `01:10` and `1:10:00`.

**Cause.** A fix noted the whole of an existing column from the source's sample, whatever it held. A time with one reading takes its value's answer.

**Fix.** We first undid that change, so that such text [went by the alphabet](stored-text-lost-its-note.md) again. Now a write that stores rows
adds [a note that can only fail a statement](../text-added-to-a-column.md), where two values disagree.

**Tests.** `test_an_insert_of_no_rows_by_another_user_does_not_widen_the_owners_delete` in `tests/input/test_stored_lookalikes.py`.

**Found by** independent testing of inferred text, at e8ec12b9.
