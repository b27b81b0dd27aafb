# An inch mark hides a file of returns

**Showed.** A file whose lines end in carriage returns, with the header `id,pipes 5"`, gives no rows and no error.

**Cause.** `LineEnd::of` and the check in `csv/layout.rs` take any quote for an opening one, although the parser does so only at the start of a field.

**Fix.** The [check](a-last-line-feed-hides-a-file-of-returns.md) uses the parser. The guess cannot, since the delimiter is not known yet, so there a quote after a letter or a digit opens nothing.

**Tests.** `test_an_inch_mark_in_the_first_line_does_not_hide_a_file_of_returns`, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 9e588818.
