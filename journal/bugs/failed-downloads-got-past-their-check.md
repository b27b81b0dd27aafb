# Some failed downloads got past their check

**Showed.** Rows were lost in spite of the [check for failed downloads](a-failed-download-emptied-a-table.md).

| Case | Cause | Fix |
|---|---|---|
| A JSON message under `overwrite_partitions` | That mode was not checked | It is, for such messages alone, if the table has rows |
| A location such as `orders-2027-01-09` or `orders_completed.txt` | It passed for a marker or a flag | The location itself is no flag, and on a disk no marker |
| An empty `.csv` in a bucket whose older days are `.csv.gz` | The endings differed | They are compared without the compression |
| `DELETE ... IN (... EXCEPT ...)`, or with an outer join there | Only joins with the edited table counted | Those inside its `IN` count too |

**Still open.** These were left, since the plain fix of each would refuse sound jobs. None of those fixes was built.

- A total over an empty file replaces its partition under `overwrite_partitions`. Which partitions go is known only at the commit, and a quiet new day must pass. The check could move there.
- An empty download that went through `gzip` is a sound file without rows. So is a lone line feed. `{}`, or a message under `has_header false`, is a row.
- A CSV message whose columns are inferred replaces an export, or a table by position. It has the form of a header without rows. Its names could be compared with the old output's.

**Tests.** `tests/input/test_failed_downloads.py`, where the open cases are expected to fail.

**Found by** independent testing of the readers' fixes, after 50d8d599.
