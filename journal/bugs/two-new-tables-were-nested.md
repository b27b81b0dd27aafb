# Two jobs that overlapped made one table inside the other

**Showed** with a `COPY` to `out` and one to `out/rejects` on their first night. A later `VACUUM` of `out` deleted the inner table.

**Cause.** Nesting was checked only when a job was prepared, and neither table had a log then.

**Fix.** A commit that makes a table looks again for one above it and below it. That alone let two small jobs pass that were queued together, so the
outer one also gives way to the marker or the files of a job that is making a table below. The empty table that an abort has made still counts as new.

An inner job that ran wholly between the outer one's look and its write still passed. So a job now puts a *log marker*, an empty hidden file, into the new table's
`_delta_log`, and only then looks for the last time. Any file there already counted as a table, both from above and from below. Each job writes before it looks, so at least one sees the other. The log marker
also precedes any try, and so any abort that would make an empty table. It is removed when the job ends. Other programs look for no table round theirs, and can nest one at any time.

**Cost.** Such a commit lists its folder twice, and writes and deletes one more file. Two jobs that write theirs at the same moment may both fail. What a killed job has left of
either table must be deleted before the other can be made.

**Tests.** `test_two_new_tables_are_not_made_inside_each_other_by_jobs_that_overlap` and the test after it in `tests/output/test_tables.py`.
`test_a_table_is_not_made_round_one_whose_first_commit_came_while_its_own_was_on_its_way` and the four tests after it in `tests/commit/test_commit_faults.py`.

**Found by** the testing of the core, and the queued jobs and the abort by the testing of the commit's fixes.
