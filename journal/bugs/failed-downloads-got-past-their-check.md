# Some failed downloads got past their check

**Showed.** Rows were lost in spite of the [check for failed downloads](a-failed-download-emptied-a-table.md).

| Case | Cause | Fix |
|---|---|---|
| A JSON message under `overwrite_partitions` | That mode was not checked | It is, for such messages alone, if the table has rows |
| A location such as `orders-2027-01-09` or `orders_completed.txt` | It passed for a marker or a flag | The location itself is no flag, and on a disk no marker |
| An empty `.csv` in a bucket whose older days are `.csv.gz` | The endings differed | They are compared without the compression |
| `DELETE ... IN (... EXCEPT ...)`, or with an outer join there | Only joins with the edited table counted | [Every operator counts](an-empty-download-hides-in-a-subquery.md) |
| A total over an empty file under `overwrite_partitions` | Which partitions go is known only at the commit, and a quiet new day must pass | The job carries the refusal among its rows' notes, and the commit gives it if a partition would be replaced |
| An empty download through `gzip`, or a lone line feed | Only the size counted | A blank text counts |
| An empty file without an ending, alone in its folder on a disk | It passed for a marker | It is a file, unless it is named as a partition or lies outside them |
| A CSV message with inferred columns, over an export or into a table by position | It has the form of a header without rows | It is one only if the statement or the old output has one of its names |

**Still open.** An empty file whose last word is `done` or the like is a flag, and in a bucket one without an ending is a marker. `{}`, or a message under `has_header false`, is a row.
An old CSV export without a header has no names to compare.

**Cost.** The rerun of a quiet day's total needs `may_be_empty` or a `_SUCCESS`, as does a blank file. So does a file with only an inferred header that empties, by `SELECT *`, a table
or an export which shares no name with it.

**Tests.** `tests/input/test_failed_downloads.py`.

**Found by** independent testing of the readers' fixes, after 50d8d599.
