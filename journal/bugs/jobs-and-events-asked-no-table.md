# `status`, `jobs` and `events` told an old state

**Showed.** `jobs` and `events` called an id cancelled that had committed elsewhere. `status` told of a commit that a restored backup lacked. A coordinator that
was replaced within its lease still answered.

**Cause.** They answered from memory.

**Fix.** The three commands first list the job log for a successor's entries. `jobs` and `events` ask the table about a failure, as `status` did. `status` asks
about a success too, and says if the commit is gone.

**Not chosen.** Another state for such a success. The job did commit, and a table that was rightly rebuilt lacks that commit too.

**Tried, and undone.** `jobs` asked about each success, as `status` does. With 200 appends to 10 tables, it then took 1.2 s on a disk, where it had taken 0.02 s. In a bucket that
answers after 20 ms, each listing made about 1,800 requests and ran into its limit of 4 s. Those are three listings each, on a busy machine and with a development build.
`test_jobs_tells_of_a_commit_that_went_with_a_restored_backup` is expected to fail.

**Cost.** One listing for each command. `jobs` may take 4 s, after which the failures that it has not asked about are `unknown`. The web page's list is not
checked, and `jobs` checks no success.

**What is left.** A driver's own error for a broken connection or a timeout cannot name a job. We suspected the server's errors too, but found them true at each
step of a commit, as `jobs` was.

**Tests.** `tests/commit/test_reports.py`.

**Found by** reading the guide, which described it.
