# An empty object outside the partitions failed a query

**Showed.** A bucket's empty `day=2/empty.csv` beside `day=1/hub=x/`, or a `placeholder.txt` in one of several locations, failed a `SELECT`.

**Cause.** The listing now kept such objects for the [check for failed downloads](a-failed-download-emptied-a-table.md), and each file must have all partition columns.

**Fix.** An empty object of plain text is dropped unless its folders name the same columns as those of some file with bytes. A disk refuses such a file, as it did.

**Tests.** `test_an_empty_object_outside_a_partition_fails_no_query`.

**Found by** independent testing of the readers' fixes, after 50d8d599.
