# A VACUUM beside a deeply nested type killed each coordinator in turn

**Showed.** A query declared a column with 4,000 `[]`, and ran. Anybody's `VACUUM` then overflowed the coordinator's stack. Each successor resumed both jobs, and died before a cancel could land.

**Cause.** To learn which files are in use, the coordinator decoded each live job's prepared script, on a stack of 2 MiB. The planner that had made it has 128.

**Fix.** A planner process decodes it, and answers with the list of files. If that process fails, the `VACUUM` names the job to wait for. A larger stack was passed over, since nothing bounds the depth that a planner survives.

**Cost.** One request to a planner for each live job, two or three times in a `VACUUM`.

**Test.** `test_a_vacuum_beside_a_query_with_a_deep_type_kills_no_coordinator`.

**Found by** independent testing of the core, at 27b68234. 31fb1c37 has it too.

**Caused by the fix.** A planner read each request under the last one's limit on memory, so a live job whose list of files took half of `--planning-memory`
failed every `VACUUM`. Independent testing of the fix found that at bd71bc20. The limit is now lifted between requests.
The test is `test_a_vacuum_does_not_fail_for_a_live_job_with_a_long_list_of_files`.
