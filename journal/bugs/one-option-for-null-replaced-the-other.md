# `null_value` replaced `null_regex`

**Showed.** With both options, one was ignored.

**Cause.** Each set the same field.

**Fix.** The patterns are joined.

**Cost.** None.

**Tests.** `test_null_value_and_null_regex_both_count`, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
