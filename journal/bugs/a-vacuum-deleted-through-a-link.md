# A `VACUUM` deleted raw input through a link

**Showed** when a table's folder had a link to a folder of old Parquet files.

**Cause.** It used the readers' listing, which follows links.

**Fix.** Deleters list by `Log::own_files`, which follows none.

**Cost.** Old files of a partition that is a link to another disk are no longer freed. Deleting those that the log names was considered, but anybody who may write the table can make its log name anything.

**Tests.** `test_a_vacuum_deletes_nothing_through_a_link_that_leaves_the_table`.

**Found by** independent testing of the edits, at 31fb1c37.
