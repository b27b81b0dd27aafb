# An old time in a named zone was printed as another instant

**Showed** with a time before 1972 that `arrow_cast` had put in a zone such as `Africa/Monrovia`. Tables' columns are always in UTC.

**Cause.** Arrow writes the local time exactly, and rounds the offset to a minute.

**Fix.** The table, CSV and JSON formats refuse such a value, and say how to cast it.

**Cost.** That refusal.

**Tests.** `test_a_time_whose_zone_has_an_offset_with_seconds_is_not_printed_as_another` in `tests/clients/test_results.py`.

**Found by** reviewing and testing the engine after 63ed452.
