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

**Tests.** `test_a_days_failed_download_is_noticed_if_the_day_is_no_constant` and its neighbours. Open: `test_a_days_failed_download_is_noticed_if_the_write_names_no_partition`.

**Found by** independent testing of the clients and connectors, at 27b68234.
