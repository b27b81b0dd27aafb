# Spark wrote over a confirmed commit

**Showed** as an append that was gone after exit code 0, when delta-spark committed the same version at the same time.

**Cause.** In a folder, Spark writes a draft, checks that the version is free, and renames the draft. On S3, before 4.5, it lists and then puts. Neither step has a condition.

**A wrong guess** was that no writer can help that. But in a folder the last check comes after the draft is made, in Hadoop's `renameInternal`. So whoever can still replace our version has a draft that we can see.

**Fix, in a folder.** A job leaves a version to a draft that is under a minute old. And before each reading of the log it deletes the drafts of versions that exist, after 2 s in which their writers may
see that they have lost. Either the rename came first, and the job finds no commit and makes it again, or the rename fails.

**Cost.** One more reading of the names in the log's folder, for each reading of the table by a commit. A Spark that stalls for 2 s just then fails, without a commit. One that is killed
with a draft delays our jobs for a minute.

**Still open on S3**, where nothing shows before the put lands, at any later time. To refuse every table that such a Spark has written would close most tables of Spark's, also where it never runs beside a job.

**Tests.** `tests/commit/test_unconditional_writers.py`, whose last is expected to fail. They make Spark's calls as its source has them. Spark itself was not run against the fix.

**Found by** independent testing, at 31fb1c37.
