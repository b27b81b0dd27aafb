# A line without names emptied a table

**Showed.** `{}` in JSON, pandas' `""` for a frame without columns, or an error with a stack trace of over 4 KiB got past the
[check for failed downloads](a-failed-download-emptied-a-table.md). An overwrite then left no rows, or one of NULLs.

**Cause.** A line was a message only if it had some names, and a file of over 4 KiB was not looked at.

**Fix.** Where columns are declared, a lone line without names is a message too, unless the table has no header and skips that line. A file of one line is looked at up to 1 MiB.

**Cost.** A write that may lose rows fetches the start of each input's first file once more if that is under 1 MiB. A sound file that is only a title, a comment
or Spark's `{}` for one row of NULLs needs `may_be_empty`.

**Tests.** `test_one_line_that_names_no_column_replaces_no_rows`, and for sound files `test_a_sound_file_of_few_lines_may_overwrite`.

**Later.** Independent testing of that fix found that `""` still got past it where columns are inferred. It is a message there too
(`test_a_frame_without_columns_replaces_no_rows_if_columns_are_inferred`).

**Found by** independent testing of the clients and connectors, at 27b68234.
