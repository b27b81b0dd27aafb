# A list of structs could not be united with NULL

**Showed.** `array_union(v, NULL)` failed with "Casting from Utf8 to Null" if a field was inferred text.

**Cause.** The check made keys of every argument.

**Fix.** It takes only those that have the text.

**Tests.** `test_a_list_of_structs_is_united_with_null` in `tests/input/test_added_text.py`.

**Found by** independent testing of [the note on added text](../text-added-to-a-column.md), at eb0a960e.
