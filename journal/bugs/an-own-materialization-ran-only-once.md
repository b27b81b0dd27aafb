# A project's own materialization ran only once

**Found** by independent testing of the fixes to the clients, at 634d028c.

**Showed** as "already exists" in each run but the first.

**Cause.** So that a first build replaces nothing, `create_table_as` had `OR REPLACE` only for a list of kinds.

**Fix.** It is withheld only from the table of a snapshot, and of an incremental model without a full refresh.

**Cost.** Two first builds of a project's own incremental materialization can replace each other, as at 31fb1c37.

**Tests.** `test_a_projects_own_materialization_runs_twice`.
