# A sort by a function lost its check

**Showed.** `ORDER BY clean(day)`, with a script's function that returns text, went by the alphabet.

**Cause.** A function's cast is known by being written twice. Where names clash, `spelled_out` came between the two, so that it passed for the script's own cast to text.

**Fix.** The lineage looks through that call.

**Tests.** `test_a_sort_by_a_function_of_inferred_text_is_checked` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of answers in plain use, at 50d8d599.
