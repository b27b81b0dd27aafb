# A job failed once its planner had been killed four times

**Showed** when somebody kept killing the coordinator's children: "the process that planned this script was killed, time after time".

**Cause.** The limit is meant for a script whose planning draws the kernel's killer. It also counted kills of a planner that only waited for a stage.

**Fix.** A kill while one of the job's stages runs does not count, and begins the count anew. The job's progress says whether one runs,
since a new planner may be killed before it has asked for that stage again.

**Cost.** A script that does draw the killer is planned again and again until its running stages have finished.

**Tests.** `test_a_job_outlives_any_number_of_planners_that_are_killed_while_its_stage_runs` and
`test_a_job_outlives_planners_that_are_killed_before_they_have_caught_up_with_its_running_stage`.

**Found by** the testing of the core, and for quick kills by the testing of that fix.
