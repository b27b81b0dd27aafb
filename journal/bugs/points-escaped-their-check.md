# A point that may mark thousands escaped its check

**Showed.** Among semicolons, `5.000` after the sample became 5, and `1.500` beside one `NA` became 1.5.

**Cause.** Only sampled columns of doubles were checked.

**Fix.** A column of numbers and a few words is checked too. Unless its sample has a point that can only be decimal, every later row of a numeric column is.

**Cost.** One more pass over the fields of each row with semicolons, which was not timed.

**Tests.** `test_five_thousand_after_the_sample_is_not_read_as_five`, `test_one_na_does_not_turn_off_the_check_of_points` and
`test_a_late_point_among_semicolons_needs_a_fraction_in_the_sample`, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
