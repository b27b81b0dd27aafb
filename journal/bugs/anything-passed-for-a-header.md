# An error page or a first row passed for a CSV header

**Showed.** Under declared columns, a download that was one line of HTML or JSON, or only zero bytes, was a file without rows, and
`replace_where` emptied the day. A header with a column too many put a fee into `tax`. A file without a header lost its first row.

**Cause.** Declared columns may rename the header's, so a header was only searched for names that had moved.

**Fix.** A header must have the table's width. One that has no declared name is also refused if it starts as JSON or a web page does,
has a zero byte, or fits the columns that are not text. Where the columns are inferred, a header that looks like a row gets a note.

The first version also refused what pandas writes: `""` for an empty frame, and `,0,1` for columns without names. The former is now accepted,
and so is the latter if the script sets `has_header` to true. A file that then lacks its header loses its first row.

**Still open.** Two cases cannot be told from a renamed header: a first row where all columns are text, and a message in plain words that has
just the table's width. Comparing with the other files' headers does not help, since a folder may mix renamed headers with declared ones.
**An attempt failed, and was undone.** It refused a header without any declared name where all columns are text, and one that looks like a row even if
`has_header` is true. That caught all three faults. But it refused `Customer,Town` over the columns `name` and `city`, and pandas' `,0` with no option left
to read it. The same bytes are a header in one file and a row in another, so no rule on them can refuse only the faulty one
(`test_a_faulty_csv_line_of_the_right_width_is_refused`, `test_a_first_row_does_not_pass_for_the_header_that_a_script_promises`).

**Cost.** A title line can no longer be skipped by calling it the header. Over a header of numbers, such as years, some column must be
declared by its name there, or `has_header` set to true.

**Tests.** `test_a_header_must_fit_the_declared_columns`, `test_a_first_row_does_not_pass_for_a_header`,
`test_an_export_without_rows_is_no_error` and `test_a_header_may_look_like_a_row_if_the_script_says_that_there_is_one`, in `tests/input/test_exact_reading.py`.

**Found by** the testing of an analyst's work.
