# A row of text that equals the header was dropped

**Showed.** `a,b` over `x,y` and `a,b` gave one row.

**Cause.** It passed for the header of a joined file, unless other rows had names as values.

**Fix.** Where all columns are text, such a line is refused until `repeats_header` is set. The search for names among the values is gone.

**Cost.** Joined files that are all text take `'repeats_header' 'true'`.

**Tests.** `test_a_file_with_two_readings_is_refused_until_an_option_settles_it`, in `tests/input/test_csv_layout.py`.

**Found by** independent testing of the known issues, at 31fb1c37.
