# A job could stay `committing` or `unknown` for ever

**Showed** when its table was deleted or made anew, its log was cleaned or a writer was busy, after damage to the job log, and after a
panic. Without the output's mount, a successor made the table anew and called a committed job failed.

**Cause.** An intent named one version. So each lost race cost a write of the job log, only that version's own file could settle it,
and every error was repeated without end. A job that was set aside only watched its table.

**Fix.** One intent covers every try, and lost races are repeated at once. A job that must fail while a try may be under way is aborted
in its table, by a commit that changes no row and bars later tries. If the table is missing or cannot be asked, the job is `unknown`:
its clients go, its place is freed, and it keeps asking. A panic while reading the table counts as an error, and any other aborts the job.

**Cost.** An abort is a version of the table, and an empty table if there was none. A job that loses every race for 30 s fails. One whose
table is deleted for good stays `unknown`, since that cannot be told from an absent mount.

**A crowd of our own jobs** at first met that limit too. Only one of forty appends wins each race, so where a commit takes a second
the last ones failed. A job that sees Reweave's commits among the winners now keeps trying for 15 minutes
(`test_forty_appends_at_once_all_commit_on_a_slow_store`).

**Tests.** "Commits that could hang" in `tests/commit/test_commit_faults.py`, and
`test_a_copy_that_was_live_when_the_job_log_was_damaged_ends_without_another_writer` in `tests/commit/test_once.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
