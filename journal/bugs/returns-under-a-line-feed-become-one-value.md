# Lines of returns under a line feed become one value

**Showed.** One column, whose header ends in a line feed and whose three rows end in carriage returns, gives one row. The opposite mix is refused.

**Cause.** `Fields::restore_line_ends` looks for the other line end only in files of returns.

**Fix.** A return outside quotes is [refused](a-last-line-feed-hides-a-file-of-returns.md) if its record has fields enough for two rows. Refusing every one would also refuse files with a stray one in a value.

**Cost.** Such a stray return is refused in a single column, and with `truncated_rows`. Those records are searched once more, which was not timed.

**Tests.** `test_lines_of_returns_under_a_line_feed_do_not_become_one_value`, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 9e588818.
