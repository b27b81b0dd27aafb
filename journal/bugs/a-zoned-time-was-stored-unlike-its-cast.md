# A time in a named zone was stored unlike its cast

**Showed.** `from_unixtime(0, 'Asia/Tokyo')` was stored in a `TIMESTAMP` column as 00:00, and its cast as 09:00.

**Cause.** The writer takes every zone for UTC.

**Fix.** `stored::convert_for` goes by the zone's clocks where the column has no zone.

**Cost.** A job that relied on UTC there must leave the zone out.

**Tests.** `test_a_time_in_a_named_zone_is_stored_as_its_cast_is` in `tests/warehouse/test_stored_values.py`.

**Found by** independent testing of edits, at 31fb1c37.
