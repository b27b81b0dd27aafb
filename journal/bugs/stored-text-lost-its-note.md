# Stored text lost its note in three ways

**Showed.** `max` went by the alphabet after inferred text was exported to Parquet, added to a text column that existed, or loaded into a table made with `LIMIT 0`.

**Cause.** Only a Delta column that the job made got a note, and only if the optimized plan still had a scan.

**Fix.** Every write finds its notes in the query as written. An export puts them into the Parquet footer, where inference reads them. A column that exists gains one, also by `MERGE` or `UPDATE`.
We did not refuse such a write, since loading raw files into columns of text is everyday use.

**Cost.** The first such write changes the table's metadata, which fails other programs' concurrent commits that once. Ids, and columns without a value in the sample, add no note to a column that exists.

**Tests.** All those in `tests/input/test_stored_lookalikes.py`.

**Found by** independent testing of the readers, at 31fb1c37. The column that exists was a known issue.
