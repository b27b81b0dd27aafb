# Tasks that only waited for a core counted as stalled

**Showed.** With 250 workers on one core, nearly all were `stuck` after 30 s. After seven minutes the job was still in its second stage of four,
with 974 such verdicts and 800 outputs redone.

**Cause.** A task with under a hundredth of a core was taken to make no progress. A stall is acted on however many workers share it, so
outputs were put out of reach about as fast as they were made, and redoing them added to the load.

**Fix.** A worker reports no stall for a slot whose task's thread the kernel shows as runnable. Such a worker is `slow` if its peers are
faster. The attempt still counts as held up, so it gets another elsewhere. The same job now ends in 220 s, with no worker excluded.

**Cost.** One look at `/proc` for each heartbeat of a slot that seems stalled. Other systems than Linux never measured the CPU time.

**Tests.** `test_workers_whose_tasks_only_wait_for_a_core_are_not_stuck`.

**Found by** reviewing and testing the engine after 63ed452.
