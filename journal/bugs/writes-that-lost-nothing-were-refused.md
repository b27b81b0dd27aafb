# Writes that lost no row were refused for an empty input

**Showed.** An overwrite with an empty blocklist or no corrections, the rerun of an empty day's export, and `DELETE ... WHERE n IN (empty) OR ...` failed.

**Cause.** The [check for failed downloads](a-failed-download-emptied-a-table.md) counted every scan of an overwrite, every mark join of an edit, and every old file with bytes.

**Fix.** An overwrite leaves out the tables that it only consults, on the far side of an outer or anti join. A mark that a filter has under only `AND` and `OR` counts as a plain `IN`.
A small old export is read, to see whether it has rows. Taking our own export's record as a receipt would not have helped the lists of other programs.

**Cost.** A failed download of a table that is only consulted goes unnoticed, so its columns are NULL after a `LEFT JOIN`.

**Tests.** `test_an_overwrite_that_loses_no_row_may_join_our_own_empty_export`, `test_an_export_without_rows_may_replace_one_without_rows`,
`test_a_delete_of_the_rows_that_an_empty_list_names_is_not_refused`.

**Found by** independent testing of the readers' fixes, after 50d8d599.
