# A registered pattern closed others' Delta tables

**Showed** when one user registered `output/*/part-*.parquet`, and another's `COPY` to her Delta table `output/daily` was refused.

**Cause.** [The guard of registered files](../whose-place-it-is.md) took `part-000000.parquet` for the name of a Delta table's files. And a
registration was checked against others' exports, but not against Delta tables.

**Fix.** The right name alone would have left a pattern of that name as a way in. So registered files never guard a Delta table that exists: only an
admin's registration of it as one does. A pattern that takes the parts of every folder in a prefix is everybody's place.

**Cost.** A write that would be refused first reads its table's log.

**Tests.** `test_registered_files_do_not_close_a_delta_table_that_is_there` and the one after it.

**Found by** independent testing of the fixes to rights, at 81c1925e.
