# A row of NULLs was dropped among lines that end in a tab

**Showed.** With commas the same row was kept.

**Cause.** It had a field more than the table, and only white space, so it passed for a blank line.

**Fix.** A line of just the delimiters that each row of its file has is a row.

**Tests.** `test_a_row_of_nulls_stays_among_lines_that_end_in_a_tab`, in `tests/input/test_silent_misreadings.py`.

**Found by** independent testing of the readers, at 31fb1c37.
