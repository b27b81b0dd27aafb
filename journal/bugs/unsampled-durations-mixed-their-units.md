# Durations outside the sample mixed their units

**Showed.** One second was 1,000 in one row and 1,000,000,000 in the next.

**Cause.** A file's unit was compared only with the sample's, which had none.

**Fix.** A duration that is read is refused if the sample has no unit for it, since no task knows what the others find.

**Cost.** That also refuses files that agree, if no sampled file has the column. The first and the last file are always sampled.

**Tests.** `test_durations_of_two_units_outside_the_sample_are_not_mixed`, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
