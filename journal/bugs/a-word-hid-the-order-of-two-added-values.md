# A word hid the order of two added values

**Showed.** With `5-9` among the rows, `100.00` was sorted before `9.50`.

**Cause.** Only neighbours were compared, and among added text any pair with a word passes.

**Fix.** There, a value's neighbour is the value before it.

**Cost.** One more key in the check's sort.

**Tests.** `test_a_word_between_two_added_values_does_not_hide_their_order` in `tests/input/test_added_text.py`.

**Found by** independent testing of [the note on added text](../text-added-to-a-column.md), at eb0a960e.
