# A cancelled table's file landed in an export

**Found** by independent testing of [the fix](a-failed-copy-keeps-its-folder-from-another-format.md) in e8674223, which caused it.

**Showed** as an export of one row in which PyArrow read 46, and which Reweave refused to read. A `COPY ... STORED AS DELTA` to that folder had been cancelled while its worker was cut off.

**Cause.** The export took the table's abort to mean that nothing more would come. But a late task of a table publishes its file under a visible name, which is harmless only beside a log.

**Fix.** That half is undone, so an export is again refused where a table's job has failed. The reverse is safe, since an export's drafts are hidden.

**Test.** `test_no_export_goes_where_a_cancelled_tables_files_may_still_land`.
