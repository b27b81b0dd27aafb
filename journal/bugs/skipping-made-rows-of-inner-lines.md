# Skipping made rows of lines that were no records, and hid how many it left out

**Showed.** With `on_malformed=skip`, the lines inside a quoted value became rows if its record had a fault before the quote opened, or
if the file ended inside it. With `newlines_in_values`, a stray quote swallowed any number of good lines, which counted as one. Of
an indented JSON file, the few lines that happened to be objects became rows. Without a header, a file with carriage returns
alone was one row, and UTF-16 without its mark was read with a NUL beside each letter.

**Cause.** The CSV parser stopped at a record's first fault, and went on at the next line. Records were counted, not lines. Nothing
asked whether a file's lines are its records at all.

**Fix.** A faulty record is parsed to its end, and all its lines are skipped and counted. An open quote is followed even if the script
says `'newlines_in_values' 'false'`. A second attack found that text after the closing quote still passed for a cut line. Now a
line counts as cut only if the next quote can only begin a value. A file that starts as one of those other kinds is refused, whatever `on_malformed` says.

A third attack found that a last line such as `"!`, or one with quotes that were not doubled, `so,"hi" she said"`, still passed. Now the
next quote must begin a value that ends well on its line, or one that is cut in the same column as the first.

Those two forms are left, because no reader can be right about them. These two files are damaged in different ways:

| | As it was written | The damage | What `skip` must give |
|---|---|---|---|
| Four records | `x,y⏎z,"one more"⏎p,q⏎r,"! again"⏎` | The second and the last are cut short | `x` and `p` |
| Two records | `x,y⏎z,"one⏎p,q⏎r,"⏎` | A `!` follows the closing quote | `x` alone |

Both are then `x,y⏎z,"one⏎p,q⏎r,"!⏎`, and a reader has only those bytes. The other form has such a pair too: `r,"whole"` is a sound record after
a cut one, or the end of a value whose last quotes were not doubled. So any answer is wrong for one file. A refusal breaks the promise that
`skip` leaves out bad lines, and for the far commoner file: any that has a cut line and a later quoted value, or the same fault twice.
Only the script can know, and `newlines_in_values` is how it says so. And a quote after a space opens no value at all, as the guide says.

Refusing was tried all the same. The first form is refused today, if its quotes are within 1 MiB. Refusing the second too failed four tests, among them
`test_a_line_that_is_cut_inside_a_quote_is_still_skipped_alone`: one cut line then stops any file with a later quoted value. It was undone, and
`test_the_lines_of_a_value_with_undoubled_quotes_are_no_rows` is expected to fail.

**Cost.** With `newlines_in_values`, a quote that is never closed costs the rest of its file, and so usually fails the job by
`max_malformed`. Without it, a cut line fails the job if the next quote in the file may be its end, as an inch mark may. So do
two lines that are cut in different columns with no quote between, unless the script says `'newlines_in_values' 'false'`.

**Tests.** In `tests/input/test_exact_reading.py`, from `test_a_line_that_is_malformed_before_its_quote_opens_makes_no_rows` to
`test_a_file_whose_lines_are_not_its_records_is_refused`.

**Found by** reviewing and testing the engine after 63ed452.
