# A query read the files of a table's unfinished first job

**Showed** as 200 of 4,000 rows, with exit code 0, while the job that made the table ran. After that job was killed, or in a backup that was taken meanwhile, it showed for good.

**Cause.** Until its first commit a table has no log, so its folder passed for one of plain Parquet.

**Fix.** A listing that has files with our names looks in their table's folder for the stake or the marker of the run that wrote them, and then for a log. It is refused if it finds either.
To skip the files instead would give an empty table now, and an error once the log is there. To refuse the names alone would close the copies that people make of a table's files.

**Cost.** Two more listings for each folder of such a copy, and for each of its partitions. Other programs still see those files. So does a query of a folder in a warehouse's `tables/`, whose
first job has its stake at the catalog.

**Tests.** `tests/input/test_unmade_tables.py`.

**Open.** Independent testing of that fix found two ways around it, and no fix was tried. The check of links looks only for a log, so a link to a partition gives the rows. And a named table's
first job without a cluster leaves no marker in its folder. Expected to fail: `test_no_other_path_gives_the_rows_of_a_first_job_that_was_killed`.

**Found by** independent testing of the operator's tools, at 27b68234. 31fb1c37 has it too.
