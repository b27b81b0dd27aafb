# Going back lost a column's note

**Showed.** After one load by this version, 31fb1c37 no longer checked a column, and its `DELETE` went by the alphabet.

**Cause.** It drops a whole note for one origin or reading that it does not know.

**Fix.** The note lists only what that version knows, and keeps the full list in a field that it passes over. A second key would have had to follow the first through every write and export.

**Cost.** Such a note is about twice as long.

**Tests.** `test_a_note_stays_in_the_words_that_31fb1c37_knows` in `tests/input/test_added_text.py`.

**Found by** independent testing of [the note on added text](../text-added-to-a-column.md), at eb0a960e.
