# A `PARTITION` clause refused a date without dashes

**Showed.** `PARTITION (day = '20270104')` failed on a `DATE`. 31fb1c37 stored 2027-01-04.

**Cause.** The new check that no time of day is cut off read the text as a timestamp, which has no such form.

**Fix.** Text that is too short to hold a time of day is simply cast.

**Tests.** `test_a_partition_clause_takes_a_date_without_dashes`, in `tests/warehouse/test_stored_values.py`.

**Found by** independent testing of the fixes to SQL, at 81c1925e.
