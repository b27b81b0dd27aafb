# A format of seconds made times of ids

**Showed.** With `'timestamp_format' '%s'`, every inferred column of integers became one of timestamps.

**Cause.** The option names no column, and every integer fits it.

**Fix.** It is refused if it would give two columns of times. A range of likely years was passed over, since large ids are in it.

**Cost.** Such a table must be declared. Nested fields are not counted.

**Tests.** `test_a_format_of_seconds_makes_no_times_of_ids`, in `tests/input/test_silent_misreadings.py`.

**Found by** independent testing of the readers, at 31fb1c37.
