# A backup lacked a file that an export had replaced

**Showed.** The script gave 0, and the copy had neither version of the file, or only some parts of an exported folder.

**Cause.** It leaves out what is newer than its start, and afterwards looked only for a `VACUUM`.

**Fix.** It also fails if an export has run in the folder, which so needs a pause in those. To copy newer files too would take half of an exported folder.

**What failed.** At first it looked only for the exports' records, which a run without a cluster and an id deletes, as testing of that fix found. So it also fails if a file that was there at its start has changed.

**Tests.** `test_a_backup_has_a_registered_file_that_an_export_replaces_meanwhile`, `test_a_backup_has_a_registered_file_that_a_run_without_a_cluster_replaces_meanwhile`.

**Found by** independent testing of the operator's tools, at 50d8d599.
