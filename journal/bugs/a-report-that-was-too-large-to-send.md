# A job hung if one task wrote very many files

**Showed** with `PARTITIONED BY` a column of ids: the worker left and joined about once a second, and the job never ended.

**Cause.** A task's report lists its files with their statistics. One that did not fit in a frame broke the connection, and was sent
again on the next.

**Fix.** Such a task fails its job, and says how many files it wrote.

**Cost.** One task cannot write more than some 300,000 files. That is found out only when it has written them.

**Tests.** `test_a_job_ends_even_if_one_task_writes_very_many_files` in `tests/commit/test_commit_faults.py`.

**Found by** the outside review of 63ed452, which gave the first cases.
