# One export closed every table of a warehouse

**Showed** when a user exported a file to `WAREHOUSE/_delta_log/`. Every table then seemed to lie inside another.

**Cause.** An export was refused only inside a table that existed, and not where it would make one appear.

**Fix.** No output may have a name in its path that changes what a folder is: `_delta_log`, `_spark_metadata`, `.hoodie`, or one of our own
gates, stakes and sites. Links are resolved first.

**Cost.** Those names are lost to users.

**Tests.** `test_an_export_does_not_close_every_table_of_the_warehouse` and `test_no_output_passes_for_a_log_or_for_a_jobs_own_files`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
