# A worker without the output's mount wrote to its own disk, and failed the job

**Showed.** The job failed at its commit, and blamed a `VACUUM`.

**Cause.** A write makes any folder that is missing, so the worker made the table's folder on its own disk and reported success.

**Fix.** Before a task writes to a table in a folder, its worker checks that it sees the table's log. For a new table it checks for the
folder, which the coordinator makes when it prepares the job. If that is missing the attempt is refused, and another worker tries.

**Cost.** A job for a new table leaves an empty folder if it fails. A new table whose folder is itself the mount point is not covered,
since the bare worker has that folder too. The job then fails at its commit, as before.

**Tests.** `test_one_worker_without_the_outputs_mount_costs_only_retries`.
