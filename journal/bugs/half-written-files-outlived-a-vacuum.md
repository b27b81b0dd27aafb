# The half-written files of a killed run were never deleted

**Showed** as megabytes that stayed in a table's folder after the guide's `VACUUM`.

**Cause.** A file was written under a name that began with a dot, and a `VACUUM` passes over those. Only the job that wrote it looked for it.

**Fix.** The temporary name of a data file begins with `_delta_index.`. Programs that read a folder take that for hidden, but the `VACUUM`s of
Spark and `deltalake` exempt the prefix, and delete the file. The tests run that of `deltalake`. Spark's rule was only read in its source.

**What failed.** A visible name, since programs that read the folder would meet it. Then a sweep by later jobs: it left the guide's promise
broken, missed partitions if another writer took every 16th version, and deleted files that only looked like Reweave's.

**Cost.** None in time. Files that older builds left keep their dot, and must be deleted by hand.

**Tests.** `test_a_vacuum_deletes_the_half_written_file_of_a_killed_run`, `test_a_half_written_file_in_a_partition_is_hidden_from_all_but_a_vacuum`
and `test_a_job_leaves_the_hidden_files_of_other_writers` in `tests/commit/test_cleanup.py`.

**Found by** the testing of operations. The testing of the fixes found the faults of the sweep.
