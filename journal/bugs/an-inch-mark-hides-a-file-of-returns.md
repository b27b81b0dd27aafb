# An inch mark hides a file of returns

**Showed.** A file whose lines end in carriage returns, with the header `id,pipes 5"`, gives no rows and no error.

**Cause.** `LineEnd::of` and the check in `csv/layout.rs` take any quote for an opening one, although the parser does so only at the start of a field.

**Still open.** No fix has been tried, for lack of time. The one to try is to give both the parser's rule.

**Tests.** `test_an_inch_mark_in_the_first_line_does_not_hide_a_file_of_returns`, in `tests/input/test_guesses.py`, is expected to fail.

**Found by** independent testing of the readers, at 9e588818.
