# A last line feed hides a file of returns

**Showed.** A CSV file whose lines end in carriage returns, with one line feed at its end, gives no rows and no error if it is read with `skip_rows` or `comment`.

**Cause.** One line feed makes `LineEnd::of` choose line feeds, so the whole file is one skipped line. The check for returns sees only the first line that is not skipped.

**Fix.** This form and [two](an-inch-mark-hides-a-file-of-returns.md) [others](returns-under-a-line-feed-become-one-value.md) had one cause: the guess of the line end was
trusted, and only one line was checked against it. Now the parser itself checks the header, every line that is passed over, and every record that is wide enough to be two
rows. The other line end in one of those fails the job, also under `on_malformed=skip`, which had counted such rows as one line. So does a JSON line of three or more objects
with returns between them, or a file that is one array on one line. A wrong guess now costs a refusal. A last line feed no longer decides the guess, nor makes a NULL in a single column.

**Cost.** A stray return inside a title or a comment is refused.

**Tests.** `test_a_last_line_feed_does_not_hide_a_file_of_returns`, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 9e588818.
