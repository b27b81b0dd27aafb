# An edit reported only the rows of its new files

**Showed.** A `DELETE` of 2 rows in 10 said "committed 8 rows".

**Cause.** Only Flight SQL looked for the number of edits.

**Fix.** The summary ends with that number too.

**Tests.** `test_an_edit_reports_the_rows_that_it_changed` in `tests/warehouse/test_edit_names.py`.

**Found by** reading the guides of 31fb1c37 against its promises.
