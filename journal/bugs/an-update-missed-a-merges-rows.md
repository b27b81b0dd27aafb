# An `UPDATE` missed the rows that a `MERGE` had inserted

**Showed.** A `MERGE` found no match and inserted some keys. An `UPDATE` that had begun before it then gave other rows those keys, and both committed. Neither order of the two gives that table.

**Cause.** An edit counts as made before any append that it has not seen. We took every commit that removes no file for such an append. But one whose writer read the table cannot be moved after the edit, which changes what it read.

**Fix.** A commit is such an append only if it says so: by `isBlindAppend`, as ours and Spark's do, or without that field by the mode `Append`, as those of `deltalake` do.

**A wrong first try** (cd847fc5) listed the commits that are none: those with `isBlindAppend: false`, and any `MERGE`. Its second reader at once found two more from `deltalake`, a `RESTORE` and the overwrite of an empty partition.

**Cost.** An `UPDATE` or a `DELETE` now fails beside a `MERGE` that only inserted into a partition that it read, and beside the appends of a writer that says neither. A program that reads the table and then appends, in two steps, still passes for blind.

**Test.** `test_another_writer_commits_first`, and `test_an_update_does_not_pass_over_the_rows_that_another_writer_restores`.

**Found by** the outside check, with seed 13215.
