# Stored text lost its note in three ways

**Showed.** `max` went by the alphabet after inferred text was exported to Parquet, added to a text column that existed, or loaded into a table made with `LIMIT 0`.

**Cause.** Only a Delta column that the job made got a note, and only if the optimized plan still had a scan.

**Fix.** Every write finds its notes in the query as written. An export puts them into the Parquet footer, where inference reads them.

A column that exists gains [a note that can only fail a statement](../text-added-to-a-column.md), whose page has the costs. We first gave it the file's own note, and undid that, since it
[widened a `DELETE`](a-gained-note-widened-a-delete.md) and [broke sound queries](one-file-broke-a-declared-column.md).

**Tests.** `tests/input/test_stored_lookalikes.py`, and `test_an_edit_of_stored_text_takes_the_typed_columns_rows_or_none`.

**Found by** independent testing of the readers, at 31fb1c37. The column that exists was a known issue.
