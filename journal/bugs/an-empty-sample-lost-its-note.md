# An empty sample lost its note

**Showed.** A new table's column was empty in the sample, and had `03/02/2027` later. `DELETE WHERE delivered < '2027-02-01'` took February and March.

**Cause.** Such a column is offered to the table with the type of NULL. Since an earlier fix, notes were kept only where that offered type was text.

**Fix.** That type counts as text for the note.

**Tests.** `test_a_new_column_that_is_empty_in_the_sample_is_still_checked` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of answers in plain use, at 50d8d599.
