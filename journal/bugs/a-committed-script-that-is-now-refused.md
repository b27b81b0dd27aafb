# A committed id had no outcome once its script was refused

**Showed.** 31fb1c37 had committed `INSERT INTO s FROM 's'`. After the upgrade the same id and script gave 75 every time, on which the guide's cron script loops.

**Cause.** A repeat is parsed, to see whether its paths are relative. Any error of that passed for a busy planner.

**Fix.** A script that is refused has no relative output, so the recorded table is asked. If it comes from another folder than at first, it gets its own error.

**Still open.** A cluster that has forgotten the id gives the script's error and 2, since only the script names the table. Nothing runs. No fix was tried.

**Tests.** `test_a_committed_id_gives_0_although_its_script_is_now_refused`. `test_a_forgotten_id_gives_0_although_its_script_is_now_refused` is expected to fail.

**Found by** independent testing of the operator's tools, at 5706267c.
