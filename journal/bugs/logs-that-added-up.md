# Each job that committed to a large table took its own gigabytes of the coordinator

**Showed** with ten jobs that overwrote tables of 60,000 files at once. The coordinator grew with their number, and each may take two or
three gigabytes within the limits on a log.

**Cause.** The coordinator replays the log of a table that it commits to. Each replay was bounded, and nothing bounded their sum.

**Fix.** A replay that has counted 16 MiB, or meets a file that took over 48 MiB to decode in its trial, waits for the one turn of the
process (`delta/turn.rs`). It keeps that until it has dropped what it read. A commit no longer keeps the statistics of the table's files.
Moving the commit into a child process would have left the coordinator with nothing, but its death in the middle of a try would be a
new way for an outcome to be in doubt.

**Cost.** Commits to tables of over some ten thousand files are made one after another. A heavy file is tried twice.

At first every turn could last five minutes, so one table on a slow store held up the commits to all others. A turn now ends after 20 s and a
second for each 4 MiB that it has counted, or after five minutes. The next job's memory then comes on top, but the first must ask again before it reads more.
The turn also [led to a deadlock](log-readings-took-every-thread.md).

**Tests.** `test_jobs_that_commit_to_large_tables_at_once_do_not_add_up` and
`test_a_large_table_on_a_slow_store_holds_up_no_commit_to_another_for_long` in `tests/sharing/test_containment.py`, and the one in `delta/turn.rs`.

**Found by** reviewing and testing the engine after 63ed452.
