# A quoted name changed its line end

**Showed.** In a file of carriage returns, a line feed in a quoted name became a return, so the column could not be selected by its name.

**Cause.** [The two are exchanged for the parser](lines-that-end-in-returns-were-refused.md), and were exchanged back only in rows.

**Fix.** The lines that decide the layout, and the sampled rows, get their own line ends back too.

**Tests.** `test_a_quoted_name_keeps_its_own_line_end`, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 9e588818.
