# A title straight over a table of tabs was refused

**Showed.** `Sales by city` or `#version 2.4` over a table of tabs or semicolons took `skip_rows`, which it had not at 31fb1c37.

**Cause.** [An earlier fix](rows-of-one-column-passed-for-a-title.md) held that any such file may be one column.

**Fix.** The title is passed over if it is one line or only comments, every row has the header's width, and two or more columns have a name over nothing but
values, such as numbers and dates. Undoing the earlier fix would have dropped rows again.

**Cost.** Bars often part a list, so they [also need a column of text](lists-with-bars-passed-for-a-table.md). Other such titles still take `skip_rows`. A single column with just those bytes is read as the table. Our exports quote such values.

**Tests.** `test_a_title_over_a_table_of_tabs_needs_no_option`, in `tests/input/test_csv_layout.py`.

**Found by** independent testing of the readers, at 9e588818.
