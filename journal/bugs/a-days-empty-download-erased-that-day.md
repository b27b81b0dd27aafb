# A day's empty download erased that day

Partly open.

**Showed.** `INSERT INTO t REPLACE WHERE day = '2027-01-09'` from `in/day=*/` erased that day if its only file had no bytes, and the query took the day from a `WITH`
of parameters or a subquery. So did a `DELETE` of that day with a correlated `NOT EXISTS`. With a constant, the [check](a-failed-download-emptied-a-table.md) refused both.

**Cause.** The check took the files that pass the scan's constant filters, and gave up at the first sound one. Joins and subqueries skip partitions only once the job runs.

**Fix.** The write itself tells which day is at stake. If `REPLACE WHERE` or an edit's constants choose stored partitions, the input's files with the same values in the
partition columns of the same names are judged by themselves too.

**Rejected.** Judging every partition by itself: one quiet Sunday long ago would then fail every rebuild, and every job whose day is no constant.

**Cost.** Such a write reads its table's log once more for each partitioned input of text. It needs `may_be_empty` if the input's files for the chosen day are blank, even
where it fills that day from the input's other days.

**Still open.** A write that names no partition by constants, as to a table without partitions, or whose partition columns have other names than the input's. Only the running
job knows which files it needed, and nothing reports that to the commit.

**Later.** Independent testing of that fix found a loss that it caused. A scan of all days now passed for empty, so `id IN (all days) AND id NOT IN (today)` seemed to delete nothing.
The write is now judged twice: with only the wholly blank scans taken for empty, and with all (`test_a_second_scan_of_the_feed_does_not_excuse_a_days_empty_download`).

It also found two older losses, for which there was no time. A day in `WHEN NOT MATCHED BY SOURCE AND ...` is no filter of the table's scan, and one scan may need both the older
days and the blank one, as under `HAVING max(day) < ...`. Open: `test_an_edit_that_reads_all_days_notices_its_own_days_empty_download`.

**Tests.** `test_a_days_failed_download_is_noticed_if_the_day_is_no_constant` and its neighbours. Open: `test_a_days_failed_download_is_noticed_if_the_write_names_no_partition`.

**Found by** independent testing of the clients and connectors, at 27b68234.
