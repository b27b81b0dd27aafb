# Lines of returns under a line feed become one value

**Showed.** One column, whose header ends in a line feed and whose three rows end in carriage returns, gives one row. The opposite mix is refused.

**Cause.** `Fields::restore_line_ends` looks for the other line end only in files of returns.

**Still open.** No fix has been tried, for lack of time. Refusing every return outside quotes would also refuse files with a stray one in a value, which are read today.

**Tests.** `test_lines_of_returns_under_a_line_feed_do_not_become_one_value`, in `tests/input/test_guesses.py`, is expected to fail.

**Found by** independent testing of the readers, at 9e588818.
