# A stage of an old plan failed its job

**Showed.** A query took the root of `max(id) - id` over a `LIMIT` without an order. After a loss, a smaller worker got other rows, and
the job failed on a negative number.

**Cause.** The job was planned again, but the scheduler kept the old plan's stages, and redid the one that held the old maximum on the
new rows.

**Fix.** Planning again voids every stage, and a void stage runs only when the new plan asks for it. The old planner's late requests
are ignored. Nothing new is logged: a successor voids the stages of any job that has been planned again, before it plans.

**Cost.** Waiting attempts of the stages that stay are taken back for a moment.

**Tests.** `test_a_stage_with_a_subquerys_old_value_does_not_fail_a_job_that_was_planned_again`.

**Found by** independent testing of recovery, at 31fb1c37.
