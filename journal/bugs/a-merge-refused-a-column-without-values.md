# A `MERGE` refused a column without values

**Showed.** The daily `MERGE` failed with "is given Utf8" if a column of its file was empty, or the file had only its header. So did an `INSERT` from a table that was made of that file.

**Cause.** Such a column is text for want of any value. Only a plain write from the file itself offered it as one of any type.

**Fix.** An edit checks the same offered types, and a table's note that its sample was empty counts as the file's does.

**Cost.** Text that such a table gains later is no longer refused for its type as the job is prepared. It is stored exactly, or fails the job.

**Tests.** `test_a_column_without_values_can_be_added_by_any_statement`, `test_text_that_a_column_without_values_has_gained_is_stored_exactly_or_refused`.

**Found by** independent testing of SQL and files, at 5706267c.
