# An id could commit twice, since only the job log knew of its commit

**Showed** on an older, empty or damaged `--state`, after `--retention`, and without a cluster: one id appended twice, or an old
overwrite was replayed over newer rows. A clock two days ahead hid a commit from the search for it.

**Cause.** A commit held only a random tag, drawn when the job started, in `commitInfo`, which no checkpoint keeps. The search for
it went by the files' times.

**Fix.** A commit holds `txn` actions with the job's id, a hash of its script, values and user, and what it committed. A job asks
the table before it is prepared (unless its id was made up just then), when it is resumed, before each try, before it fails and before it deletes a file. A mismatch exits
with 2, and leaves the id to its owner. The actions are dated in the year 9999, since a table may be given
`delta.setTransactionRetentionDuration` at any time, and Spark then drops those without a date. Ended jobs expire only when the store's clock agrees.

**Cost.** Three more readings of the table's log for each `COPY`, and four rows in every later checkpoint. An id that has committed
can never be used again on that table. Generated ids have 20 digits. The job log's format is 7. Commits made before this have no
witness. All local runs count as one user. A cancel waits up to 3 s for the table's answer, and a failure up to 5 s.

**Tests.** `tests/commit/test_once.py`, and `a_table_outlives_its_early_commits` in `crates/tables`.

**Found by** the outside review of 63ed452, which gave the first cases.
