# A last line feed hides a file of returns

**Showed.** A CSV file whose lines end in carriage returns, with one line feed at its end, gives no rows and no error if it is read with `skip_rows` or `comment`.

**Cause.** One line feed makes `LineEnd::of` choose line feeds, so the whole file is one skipped line. The check for returns sees only the first line that is not skipped.

**Still open.** No fix has been tried, for lack of time. The one to try is to check the skipped lines too.

**Tests.** `test_a_last_line_feed_does_not_hide_a_file_of_returns`, in `tests/input/test_guesses.py`, is expected to fail.

**Found by** independent testing of the readers, at 9e588818.
