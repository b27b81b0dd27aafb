# A zoned time in a list is stored by UTC

**Showed.** `[from_unixtime(0, 'Asia/Tokyo')]` goes into a `TIMESTAMP[]` as midnight, where a plain column gets 9:00.

**Cause.** `stored::convert_for` looked only at plain columns.

**Fix.** It also converts the times in lists, structs and maps, by the function that a cast uses. Rows that are stored already stay as they are.

**Test.** `test_a_zoned_time_in_a_list_is_stored_as_its_cast_is`.

**Found by** independent testing of the fixes in 0eefcb39.
