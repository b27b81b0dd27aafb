# Another shop's spelling refused a load

**Showed.** `overwrite_partitions` refused `(de, 25.01.2027)` because `(uk, 25/01/2027)` existed.

**Cause.** The new check of spellings compared each partition column alone.

**Fix.** It compares whole partitions. We first compared one column among partitions whose others were equal, which missed two that were respelled at once.

**Tests.** `test_overwriting_partitions_does_not_mind_the_spelling_in_another_shops_partition`, `test_overwriting_partitions_minds_the_spelling_in_the_same_shops_partition` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of inferred text, at e8ec12b9.
