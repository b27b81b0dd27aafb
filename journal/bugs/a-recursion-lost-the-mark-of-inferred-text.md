# A recursion lost the mark of inferred text

**Showed.** A recursion that started from a constant took `9,50` for more than `50,00`, and ended early.

**Cause.** The last round's rows had only the marks of the first rows.

**Fix.** The marks are followed through the step until no round adds one.

**Cost.** The step is walked at least twice more when planning.

**Tests.** `test_a_round_of_a_recursion_does_not_go_by_the_alphabet` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of the queries, at 31fb1c37.
