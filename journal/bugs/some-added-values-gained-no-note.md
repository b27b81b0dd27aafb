# Some added values gained no note

**Showed.** A `DELETE` or `max` went by the alphabet for quantities that `replace` had made, and for dates after an empty sample, if they lay between `-` and `N/A` or in the 42nd column.

**Cause.** Only a number or a time among a file's bounds counted as a sign of values, and only 32 columns had bounds.

**Fix.** A quantity is a sign too, and so is a word for NULL that the sample missed. Such text gets bounds in any column. To take unknown bounds for a sign would have noted every empty column of a wide table.

**Cost.** More statistics in the log. Ids with blanks may gain such a note, so it leaves bare digits alone until a sample shows amounts.

**Tests.** `test_added_quantities_are_checked_after_a_function`, `test_added_dates_after_an_empty_sample_are_checked_between_two_words`, `test_added_dates_after_an_empty_sample_are_checked_in_a_wide_table` in `tests/input/test_added_text.py`.

**Found by** independent testing of [the note on added text](../text-added-to-a-column.md), at eb0a960e.
