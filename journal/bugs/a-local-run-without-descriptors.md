# A local run with too few descriptors waited for ever

**Showed.** Under a hard limit of 48 open files, `run` without a cluster waited for workers without end. With 160 and 32 workers it committed, and gave 75
after ten minutes.

**Cause.** Its client, its coordinator and the pipes to its workers share one limit, so the coordinator turned its own client or workers away.

**Fix.** It refuses to start, with exit 2, unless it may open 64 files and 5 for each worker.

**Cost.** Limits up to a quarter below that used to work.

**Test.** `test_a_local_run_ends_whatever_its_limit_on_open_files`.

**Found by** following a lead from the testing of operations.
