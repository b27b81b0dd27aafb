# A cancel on a restored `--state` denied a commit, and deleted its files

**Showed.** `--state` came back from a backup in which a job was still live, although it had since committed. The table was slow, not yet mounted, or still
being copied back. `reweave cancel` said "committed nothing", and so did every later status. If the table then appeared within ten seconds, or had its data files
before its log, the job's clean-up deleted the files of the committed version.

**Cause.** A cancel waited 3 s for a resumed job to ask its table, and then ended the job all the same. The clean-up did ask the table, but only once for its two
rounds of deletions, and took a missing table for one without the commit.

**Fix.** Such a cancel, and that of an abandoned job, only stops the job: `Cancelling` is logged, and nothing more runs. The job then ends as its table says. It
succeeds if that has its commit, and is cancelled otherwise. After 15 s without an answer it is shown as `unknown`. The clean-up asks before each round, and deletes
nothing while a table that the job saw is missing.

**Cost.** One more kind of record in the job log, whose format is 9. After any change of coordinator, a cancel is as slow as the job's table, and gives 75 while that is away. A failed
job reads its table once more.

**What is left.** A table whose folder is back, but not yet the job's commit, has neither its marker nor that commit. That is just how a job that failed leaves it, and
the successor says so. The job's data files are no sign: they may arrive last, a failed job has them until its clean-up, and a backup of a queued job does not know
their names (`test_an_older_state_does_not_deny_the_commit_of_a_table_that_is_half_restored`, which is expected to fail).

Any file may be the last to arrive, so only a file that a failure leaves could tell the two apart. That was built and run: a job that fails writes a hidden `.failed` file before it
removes its marker, and a successor that finds neither, and no commit, leaves the job `unknown`. The test above passed, and eleven others failed, for two new bugs:

- Every failed or cancelled `COPY` left that file in its table's folder, even where it had made no table. It has to stay for ever, since a backup may be of any age.
- A resumed job whose marker somebody had deleted never ended, and could not be cancelled. A failure that finds no room for the file would leave the same.

It was undone, since the first comes with everyday use, and it does not make such a restore safe. An id that the older `--state` does not know looks the same whether it is new
or its commit has yet to arrive. A new id must run, so that one runs again, and takes a version that the copy is about to fill. Nothing says when a copy is complete, so no design
can prevent that. The guarantees rest on storage that has what it has confirmed.

**Tests.** The three tests of cancels in `tests/commit/test_state.py`.

**Found by** the testing of operations, and the testing of the fixes to workers, as to what is left.
