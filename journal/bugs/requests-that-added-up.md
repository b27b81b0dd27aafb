# Rows, requests and lists of files piled up in the coordinator

**Showed** in four ways. Every slot of a cluster can send a part of a `SELECT`'s rows at once, faster than `--state` takes them. One user's
EXPLAINs of 16 MiB each could wait in any number. A `COPY` that was partitioned by an id reported millions of files. The list of jobs kept
a week of scripts in memory, and sent 400 of them to each web page.

**Cause.** Each message had a limit, and their sum had none.

**Fix.** The coordinator reads at most 256 MiB of rows at a time, and other workers wait or send again (`intake.rs`). One user's
unanswered requests may hold 64 MiB. A job fails once its files would make a log that nobody here could replay. The list has
only the first 16 KiB of a script.

Rows on their way out added up too, since each reader that stalled kept its part in memory. Those of one user may now take 1 GiB.
So did events, of which each download had its own copy. One user's may now take 64 MiB, or those of one larger job, and only two ended jobs' are read at a time.

**Cost.** A worker that is silent for 5 s in the middle of a part sends it again. A user's request past the limit is refused, and
`reweave` repeats it. A driver's result fails if its user has left 1 GiB unread, which is over a hundred ordinary results. A job may write about a million files, or fewer with many columns.

**Tests.** `test_rows_that_nobody_reads_do_not_fill_the_coordinator`, `test_events_that_nobody_reads_do_not_fill_the_coordinator`,
`test_requests_that_come_at_once_do_not_fill_the_coordinator`, `test_the_list_of_jobs_holds_only_the_start_of_a_long_script` and
`test_a_job_that_writes_more_files_than_a_commit_can_list_fails_alone` in `tests/sharing/test_containment.py`.

**Found by** reviewing and testing the engine after 63ed452.
