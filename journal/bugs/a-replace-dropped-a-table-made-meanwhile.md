# `CREATE OR REPLACE TABLE` dropped a table that was made while it ran

**Showed** when two jobs turned a registered CSV table into a Delta table. The slower one took a confirmed row and the table's history with
it.

**Cause.** A job that finds no Delta table writes a new folder, and its commit replaced whatever had the name by then.

**Fix.** That commit fails if the name is a Delta table's. Its verdict is in the catalog, which cannot tell what the job has missed of that
table's own log. We thought of sparing the case of a table without later commits, but an insert could land just after such a look.

**Cost.** Of two first builds of one table at once, one fails, and must be sent again.

**Tests.** The first two in `tests/warehouse/test_racing_definitions.py`.

**Found by** independent testing of the core, at 31fb1c37.
