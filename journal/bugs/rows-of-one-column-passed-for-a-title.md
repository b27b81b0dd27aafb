# The header and first rows of one column passed for a title

**Showed.** Reweave's own export of `Tracking number`, whose first value was NULL, read back with three rows of five. So did a column whose later values were
`box|pallet` and `box|12`, with two.

**Cause.** A blank line counted as the gap under a title, although in one column it is a NULL. And lines above the first bar counted as a title, although each
was a sound row.

**Fix.** Both have two readings, so the error asks for `skip_rows`. Exports also quote a value that has `;`, `|` or a tab, or starts with a space, `# ` or a
byte order mark, so that it suggests no other layout. The property test then showed that a doubt about the header was reported as an open quote, if a value
spanned lines. It is now reported as itself.

The property test also found that a single column named `sep=;` has the bytes of Excel's first line, and lost its first row. Exports now quote any text that starts so. In quotes, such
a line names the delimiter only if a later line uses it, which none does in an export. Otherwise it takes `skip_rows`. Ignoring every quoted one would have misread real hints.

An export is plain CSV, so one with two readings, such as a header of numbers, is still refused until an option settles it.

**Cost.** A real title over one column takes `skip_rows`. So does an unpadded title straight over a table of semicolons, tabs or bars whose columns are
inferred, unless [the table is plainly one](a-title-over-tabs-was-refused.md). Exports look at each text once more, which was not timed.

**Tests.** `test_one_column_that_starts_with_null_keeps_its_header_and_rows` and `test_an_exported_column_of_text_reads_back`, in `tests/input/test_guesses.py`.
The property is in `tests/input/test_round_trips.py`.

**Found by** independent testing of the readers, at 31fb1c37.
