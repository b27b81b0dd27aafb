# An id that had committed exited with 1 while its table was outside `--allow-write`

**Showed** on a cluster that did not remember the id, whether or not it could still read the table.

**Cause.** The table was opened for writing, since confirming a commit may remove its marker. The refusal passed for the job's own failure.

**Fix.** Such a table is opened for reading. If its commit still has a marker, nothing is written, and the job is `unknown`.

A table outside all prefixes cannot be asked, and looks the same whether or not the id has committed. That refusal kept exit 1 at first, whose advice
is a new id. Now the job fails, so that it holds no place, but its client gets 75 and the reason, as it does from a bucket that denies access. Once the prefixes are mended, the same id
gives 0 if it has committed, and 1 if not. An id that `run` has made up has had no other run, and still gives 1.

`cancel`, `status` and the refusal of another script still said that such a job committed nothing. Now its error begins with "its table could not be asked", and
they say so instead. A field for that would have changed the job log's format. And a table whose `_delta_log` or one of its files was a link out of the prefixes
still gave 1, since a log that could not be listed was taken to lack the id. A refusal by the prefixes is no longer taken so.

That left out jobs that were cancelled while their table had not answered, as the testing of the fixes to commits found. Nothing records whether it had, so
no such denial is now made for any job that was cancelled before it was prepared. At first that spared ids that looked made up, but those are sent again too.

**What is left.** Those answers speak of this cluster's run alone if another cluster commits the id afterwards. The history keeps no table to ask
(`test_no_answer_denies_a_commit_that_another_cluster_made_after_the_cancel`, which is expected to fail).

**Cost.** A mistyped or forbidden destination with a `--job-id` gives 75, which a scheduler tries again until somebody reads the error.

**Tests.** `test_an_id_that_has_committed_is_not_called_failed_by_a_cluster_that_may_not_write_its_table` and the tests after it, in `tests/commit/test_once.py`.

**Found by** the testing of operations.
