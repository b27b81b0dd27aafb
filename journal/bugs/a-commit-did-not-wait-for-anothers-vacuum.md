# A commit did not wait for another program's vacuum

**Showed** as a table that lacked a file of an append or a `RESTORE`, when a vacuum with a short retention was deleting as that committed.

**Cause.** A job only checked that its files were there. Yet Spark and `deltalake` commit `VACUUM START` before they delete, and `VACUUM END` after.

**Fix, in part.** Between the two, a job waits if the retention is shortened and one of its files is old enough for it. It then finds the file gone, and fails with the table whole.

**Cost.** After such a vacuum was killed, these jobs wait for up to 10 minutes.

**Still open** for a vacuum that chooses before our commit and starts after it, for [nothing shows that](a-vacuum-broke-a-commit.md). So too for one that writes no such commits, or deletes for over 10 minutes.
Two more designs fell on paper:

- A `RESTORE` that copies its files would rewrite the table, and a vacuum without a retention could still take the copies.
- A `--retry` that replaces a broken commit's files would compute from other inputs than the first run, after readers and later edits have seen that one's rows. The id would have committed twice.

**Shallow clones** stay open too. Making one writes nothing to its source, so no vacuum can tell a table that has one from a table that has none.

**Tests.** `tests/commit/test_other_vacuums.py`, two of which are expected to fail.

**Found by** writing the first guarantees, and for `RESTORE` by the outside check.
