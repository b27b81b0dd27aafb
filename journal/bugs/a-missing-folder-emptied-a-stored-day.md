# A missing folder emptied a stored day that a join picked

**Showed.** `INSERT INTO t REPLACE WHERE day = 3` erased that day if its folder was missing and a join, a subquery or a filter above a window picked it. So did `day IN (3, 4)`,
and a `MERGE` with `WHEN NOT MATCHED BY SOURCE THEN DELETE`. This was listed among the limits, as something that no engine can tell.

**Cause.** The verdict looked only at the input, where a missing day does look like a day without rows. But the output knows that the day has had rows.

| Option | Against |
|---|---|
| Have the running job report the keys that found no folder | A join with a calendar has many days that rightly have none |
| Demand a folder for each value of an `IN` | It refuses a Sunday that never had rows, and knows nothing of ranges or joins |
| Demand one for each stored day that the write touches | An upsert touches old days whose folders have long been cleared away |
| **Demand one for each stored day that the write leaves empty** | Chosen. It does not look at the query |

**Fix.** As the job is prepared, it notes the stored partitions that a scan's constant filters leave and that have neither a file nor a `_SUCCESS`. The commit is refused if it would empty one.

**Cost.** Such a write reads its table's log once more for each partitioned input, and is refused only after its work. A `DELETE` by a list that has a `day` of its own needs `may_be_empty` if it takes a day's last row.

**What is left.** An overwrite of the whole table is exempt: a rebuild from the last 30 days drops a day each night, and that day looks just like a missing one. A table that is not partitioned by the input's column has no such record.

**Tests.** `test_no_stored_day_is_emptied_for_want_of_its_folder`, `test_a_missing_folder_hinders_no_write_that_loses_no_day_by_it`.
