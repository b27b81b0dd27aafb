# A column kept the readings of its first file

**Showed.** The first file had `2027-01-20` and `NA`, and a later one days such as `02/03/2027`. `DELETE WHERE v < '03/02/2027'` deleted 2 March.

**Cause.** A later write added nothing to a note. A declared column had no note at all, so its case failed even without the first file.

**Fix.** The commit adds the readings that the column lacks, as [a note that can only fail a statement](../text-added-to-a-column.md). We had feared that merging notes
must let [one file change a column's meaning](one-file-broke-a-declared-column.md).

**Cost.** A file in a new spelling changes the table's metadata, once.

**Tests.** `test_a_later_file_is_not_checked_by_the_readings_of_the_first`, `test_a_later_file_is_not_checked_by_the_note_of_the_file_that_made_the_table` in `tests/input/test_stored_lookalikes.py`.

**Found by** independent testing of inferred text, at e8ec12b9.
