# A coordinator's lack of threads was blamed on the script

**Showed.** Under a limit of 256 threads, 14 of 60 small queries exited with 2: "this script crashed its planner, probably because it nests too deeply".

**Cause.** The planner process was started, but could not start its own threads. Any end of it but a kill counted as the script's doing.

**Fix.** A script can end that process only by a signal, or by its limit on memory. One that exits with a status is now started again every half second, for a
minute, like one that could not be started at all. Then the job fails with 1, and says that no planner could be started.

A planner that had started could still lack the thread for its first call to the disk, and that panic failed the job, as the testing of the fixes to commits
found. It now counts as an outage of the storage, which is waited out for a minute.

**Cost.** If no planner can ever start, as when a relative prefix's folder has been deleted, each job takes that minute to fail.

**Tests.** `test_a_job_waits_while_its_planner_cannot_start_threads` and `test_a_job_waits_while_its_planner_gets_no_thread_to_list_its_files` in `tests/sharing/test_containment.py`.

**Found by** the testing of operations.
