# Text on the next line became an alias, after the word `options`

**Showed.** Beside a column named `options`, text that went on in the next line's quotes lost its second part. So did `'a' 'b'` in one line.

**Cause.** The check went by tokens, and stopped at `OPTIONS`, where two texts in a row are a name and its value.

**Fix.** Two texts in a row are refused if the parser has made an alias of the second.

**Tests.** `test_text_that_goes_on_in_the_next_line_is_not_cut_beside_a_column_named_options`, in `tests/sql/test_silent_aliases.py`.

**Found by** independent testing of public reports, at 31fb1c37.
