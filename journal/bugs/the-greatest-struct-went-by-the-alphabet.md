# The greatest struct went by the alphabet

**Showed.** `max({'amount': amount, 'id': id})` took the inferred text `9,50` for more than `100,00`.

**Cause.** `min` and `max` were checked only for an argument that was text itself.

**Fix.** Any aggregate that is not listed as safe has the order of its argument checked. A field counts only among the rows that earlier fields do not tell apart.

**Cost.** A sort of the input. The job fails for any two rows that are out of order, even if neither is the greatest.

**Tests.** `test_the_greatest_struct_does_not_go_by_the_alphabet` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of the queries and of the readers, at 31fb1c37.
