# Stored text lost its note in three ways

**Showed.** `max` went by the alphabet after inferred text was exported to Parquet, added to a text column that existed, or loaded into a table made with `LIMIT 0`.

**Cause.** Only a Delta column that the job made got a note, and only if the optimized plan still had a scan.

**Fix.** Every write finds its notes in the query as written. An export puts them into the Parquet footer, where inference reads them.

**Still open** for a column that exists. We gave it a note too, and undid that, since it [widened a `DELETE`](a-gained-note-widened-a-delete.md) and
[broke sound queries](one-file-broke-a-declared-column.md). We do not refuse such a write, since loading raw files into columns of text is everyday use.

**Tests.** In `tests/input/test_stored_lookalikes.py`, where `test_dates_in_text_are_still_checked_in_an_existing_column` and `test_text_that_a_merge_stores_is_still_checked` are expected failures.

**Found by** independent testing of the readers, at 31fb1c37. The column that exists was a known issue.
