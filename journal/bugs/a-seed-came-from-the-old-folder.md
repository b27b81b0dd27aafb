# A seed came from the project's old folder

**Found** by independent testing of the fixes to the clients, at 634d028c.

**Showed** as the old rows of a large seed, after the project was copied with its `target/` and the seed edited.

**Cause.** To keep a column as text, the file is read again. Its path came from `root_path`, which partial parsing leaves stale.

**Fix.** It is the path that dbt has just read.

**Cost.** None.

**Tests.** `test_a_seed_is_read_from_the_project_that_runs`.
