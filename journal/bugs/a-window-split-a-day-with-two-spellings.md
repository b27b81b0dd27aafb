# A window split a day that had two spellings

**Showed.** `PARTITION BY day` took the inferred texts `25/01/2027` and `2027-01-25` for two days. So did `DISTINCT ON`, `count(DISTINCT a, b)`, `array_agg(DISTINCT)`, `mode` and a struct as a key.

**Cause.** Only the keys of an aggregate and of a plain `DISTINCT` were checked, and only if they were text themselves.

**Fix.** Any key is checked, field by field. The functions that are [safe](../text-that-looks-like-values.md#failing-closed) are listed, and every other is checked.

**Cost.** One more window over the input for each reading. It was not timed.

**Tests.** `test_a_window_does_not_part_two_spellings_of_one_day` in `tests/input/test_lookalike_uses.py`. `tests/input/test_lookalike_property.py` has the relatives.

**Found by** independent testing of the queries and of the readers, at 31fb1c37.
