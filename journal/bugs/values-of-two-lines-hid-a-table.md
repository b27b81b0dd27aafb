# Values of two lines hid a table under a title

**Showed.** `Sales` over a table of semicolons, whose values spanned lines, was read as one column, with a row for each line.

**Cause.** [An earlier fix](rows-of-one-column-passed-for-a-title.md) doubts such a title. The search for values that span lines then fell back on reading one column, and found none. Cut at each
line feed, the lines made no table, so the doubt never came again.

**Fix.** That search also tries the doubted table itself. The file is then refused until `skip_rows` settles it, as it is without such values.

**Tests.** `test_a_value_of_two_lines_does_not_make_one_column_of_a_table_under_a_title`, in `tests/input/test_csv_layout.py`.

**Found by** independent testing of the readers, at 50d8d599.
