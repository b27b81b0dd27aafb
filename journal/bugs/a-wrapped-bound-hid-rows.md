# A bound that had wrapped round hid rows

**Showed.** After `convert_to_deltalake`, `WHERE n = 5` found no row in a `uint32` column of 5 and 4,000,000,000.

**Cause.** The log has a negative maximum for that file, and we skipped by it.

**Fix.** The bounds of an integer column are not used for a file whose minimum exceeds its maximum.

**Still open.** If every value of a file has wrapped round, the log shows no sign of it.

**Cost.** Those bounds are parsed twice, which was not timed.

**Tests.** `test_a_bound_that_has_wrapped_round_hides_no_row`, in `tests/input/test_guesses.py`.

**Found by** independent testing, at 31fb1c37.
