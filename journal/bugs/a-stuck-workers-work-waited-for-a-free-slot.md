# A stuck worker's work waited for a free slot, which other jobs never left

**Showed.** In the simulator, with three hung disks among five workers, a job got one task in 20 s while newer jobs came and went.

**Cause.** In a stage without readers, what a stuck or silent worker held or ran was queued like a speculative attempt, and so took only a free slot. Other jobs
queue their tasks ahead, and leave none. An attempt that was held up was exempt, but stood behind those tasks in its job's queue.

**Fix.** Such a task has an urgency of its own, ahead of speculative attempts. While there are other jobs, it queues ahead as theirs do.

**Cost.** Beside other jobs, a frozen machine's work may be redone a task's length sooner.

**Tests.** The simulator's `what_stuck_workers_held_is_redone_although_other_jobs_leave_no_slot_free`, and "What a stuck worker held" in `scenarios/bad-workers.txt`.

**Found by** the simulator.
