# A time in text lost its last digits as it was stored

**Showed.** An upload of times as text cut all digits past the sixth, so that two times became one.

**Cause.** Text was cast to a timestamp before the writer's check.

**Fix.** The text is checked for such digits. A detour through nanoseconds would have failed the year 9999.

**Tests.** `test_an_appended_time_in_text_keeps_its_digits_or_fails`, in `tests/warehouse/test_stored_values.py`.

**Found by** independent testing of the clients, at 31fb1c37.
