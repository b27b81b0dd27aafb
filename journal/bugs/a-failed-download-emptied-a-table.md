# A failed download emptied a table

**Showed.** A `.csv` without bytes, or with only `error,token expired`, was read as no rows. An overwrite then emptied its table, and exited with 0.
JSON's `{"error": ...}` replaced it with one row of NULLs.

**Cause.** Sound files have the same bytes, so the reader must take them, and the write never asked what its input was.

**Fix.** A write is refused as it is prepared if all the files of one scan look so, and it has stored rows to lose: those that an overwrite or an export replaces, or that an
edit does not find in that input. A `_SUCCESS`, a stream's log or the option `may_be_empty` says that the input is meant.

| Passed over | Why |
|---|---|
| Refuse such files in any query | Our own empty JSON export has no bytes, and a day without rows is ordinary |
| Refuse an overwrite that gives no rows | A filter may rightly leave none, and a `count` or an outer join gives rows from nothing |
| Refuse any empty file of an overwrite, or any partition of them | Spark writes empty parts beside sound ones, and a quiet hub has only those |

In a bucket the listing had dropped every empty object of text as a folder's marker. It now asks the store where such an object is alone in its table or partition.

The first rule was both [too wide](writes-that-lost-nothing-were-refused.md) and [too narrow](failed-downloads-got-past-their-check.md).

**Still open.** A failed download beside sound files still gives fewer rows. It has the bytes, and may have the name, of an empty part
(`test_a_failed_download_beside_sound_files_costs_no_rows`). A message of several lines, or one in JSON whose columns are inferred, is a table like any other.

**Cost.** A job that overwrites from input which is rightly without bytes needs the option or a `_SUCCESS`. An overwrite fetches the first file of each input once more if that
is under 4 KiB, and a listing makes one request for each of those lone objects.

**Tests.** `tests/input/test_failed_downloads.py`.

**Found by** [checking the readers' notes](../what-the-readers-notes-became.md). It was a known issue of 31fb1c37.
