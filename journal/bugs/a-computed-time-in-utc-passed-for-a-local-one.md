# A computed or stored time in UTC passed for a local one

**Showed.** JSON's `10:00Z` was 9 o'clock `AT TIME ZONE 'Europe/Berlin'`, after a `date_trunc`, an added interval or a `CREATE TABLE AS`.

**Cause.** The mark of a time whose type has dropped its zone ended at any function, and was not stored.

**Fix.** It follows every step that gives a time without a zone, and a new column notes it. A column that was declared `TIMESTAMP` gains no note.

**Tests.** `test_a_json_time_in_utc_is_not_taken_for_a_local_one` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of answers in plain use, at 50d8d599.
