# A zoned time in a list is stored by UTC

**Showed.** `[from_unixtime(0, 'Asia/Tokyo')]` goes into a `TIMESTAMP[]` as midnight, where a plain column gets 9:00. This is open.

**Cause.** `stored::convert_for` looks only at plain columns.

**Fix.** None was tried. A cast in the query gives the right time.

**Test.** `test_a_zoned_time_in_a_list_is_stored_as_its_cast_is` is expected to fail.

**Found by** independent testing of the fixes in 0eefcb39.
