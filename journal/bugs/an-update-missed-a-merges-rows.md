# An `UPDATE` missed the rows that a `MERGE` had inserted

**Showed.** A `MERGE` found no match and inserted some keys. An `UPDATE` that had begun before it then gave other rows those keys, and both committed. Neither order of the two gives that table.

**Cause.** An edit counts as made before any append that it has not seen. We took every commit that removes no file for such an append. But one whose writer read the table cannot be moved after the edit, which changes what it read.

**Fix.** A commit is no such append if it says `isBlindAppend: false`, as ours and Spark's do, or if it is a `MERGE`. The second is for `deltalake`, which writes no such field.

**Cost.** An `UPDATE` or a `DELETE` now fails beside a `MERGE` that only inserted into a partition that it read. A program that reads the table and then appends, in two steps, still passes for blind.

**Test.** `test_another_writer_commits_first`, where three of its cases fail without the fix.

**Found by** the outside check, with seed 13215.
