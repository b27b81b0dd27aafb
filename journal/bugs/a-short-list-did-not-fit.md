# A list of a few distinct values failed for the size of its key

**Showed.** `array_agg(DISTINCT x)` with five values failed, since its key's two million rows did not fit one task.

**Cause.** A key that must stay whole was shuffled with all its rows.

**Fix.** If every aggregate has `DISTINCT`, each task drops repeated rows before the shuffle. Beside an aggregate without
`DISTINCT` the key must still fit, as the guide says.

**Cost.** One more hash table for such a query.

**Tests.** `test_a_hot_key_with_few_values_fits_a_list_of_distinct_ones` in `tests/recovery/test_memory.py`.

**Found by** reviewing and testing the engine after 63ed452.
