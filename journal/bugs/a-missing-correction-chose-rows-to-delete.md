# A missing correction chose the rows to delete

**Showed.** `DELETE ... WHERE coalesce(fixes.kg, kept.kg) < 9` went by the stored values if the file of corrections had no bytes. So did an `UPDATE`, a `MERGE`'s `DELETE`,
and an overwrite of the table that it read. An empty blocklist changed totals under `HAVING`, and pushed sound rows out of a `LIMIT`. A `DELETE` by the newest row of two feeds
went by the older feed alone. Under `overwrite_partitions`, a union of two feeds replaced a day without the rows of the blank one.

**Cause.** [The check](an-empty-download-hides-in-a-subquery.md) took a value without its correction for unchanged, also in a condition. It took rows that a blocklist
let in for harmless to a total, and any missing rows for harmless to a rank. Of `overwrite_partitions` it checked only totals.

**Fix.** Such a value or total is `Uncorrected`: it may be stored, but counts as any change in a condition, a key or a `LIMIT`. An overwrite that does not read its table
is spared, since another run mends it. A rank among fewer rows is sound only for a statement that loads them. Under `overwrite_partitions`, the commit
fails if the query may give fewer rows and would replace a partition.

To spare only the corrections whose fallback is no stored value would have left the same loss in a `DELETE` that goes by a second file.

**Cost.** With a blank file of corrections, a `MERGE` that only updates, or that deletes, needs `may_be_empty` if a `WHEN` compares the corrected value. So does the rerun of a partition beside a blank feed, even if that
feed has partitions of its own. Two tests had
asserted that a `DELETE` by a corrected key or value passes, and now go by an uncorrected column.

**Not mended.** Our own JSON export without rows has no bytes, and an export without an id leaves no record. So nothing tells it from a failed download, and it needs `may_be_empty`.

**Tests.** `tests/input/test_empty_corrections.py`.

**Later.** Independent testing of that fix found three more losses, and a needless refusal:

- A rank or a `DISTINCT ON` was spared in every overwrite, so a table that was deduplicated in place kept the wrong rows. Now only one that can be redone is spared. So picking
  the newest correction by a rank, in place, needs `may_be_empty` for a blank file.
- An export over its own input passed for one that can be redone. The input's files are now compared with the output, by their paths as written.
- A sort by a corrected value was forgotten before an `OFFSET` without a `LIMIT`.
- A corrected value that was only stored was refused if it passed a scalar subquery. Through `unnest` it still is, since a corrected list may have more items.

**Found by** independent testing of SQL and files, at 5706267c and 27b68234.
