# A free name was taken for a commit

**Showed** beside a writer that cleans its log promptly: most confirmed appends vanished. A store that ignores `If-None-Match` let one
commit overwrite another, and a folder without hard links kept its job `committing` for ever.

**Cause.** Creating version N counted as success, but N is free again once another writer has deleted it below a checkpoint. Nothing
tried whether the store could create a file only if absent.

**Fix.** Only a fresh reading of the table that names the job is success. If it does not, the job tries again on top of that reading.
Outputs and `--state` are probed before any work. The job's files are checked again if the commit is delayed by 2 s. A `VACUUM` can
still delete them during the write itself, or after it from an earlier listing. That has [its own page](a-vacuum-broke-a-commit.md).

**Cost.** One reading of the log after each commit, and two requests for each probe. A write that came too late stays in the log,
below the checkpoint, until the next cleaning. A job that read its table fails if the versions since then were cleaned away.

**Late commits misled other jobs.** A commit under a name that was cleaned away is seen by no reader, but a job that was catching up
read it in place of the true one. An overwrite then left that one's rows in the table, and a conflict could be missed. On a table with
its own `delta.logRetentionDuration`, a job that has caught up now checks that the commit from which it began is still there, and
otherwise reads the table afresh. That costs two or three requests
(`test_an_overwrite_is_not_misled_by_late_commits_under_names_that_were_cleaned`).

**Tests.** The first section of `tests/commit/test_commit_faults.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
