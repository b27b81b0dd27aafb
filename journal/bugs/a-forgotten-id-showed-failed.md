# A forgotten id showed `failed` once it came with another script

**Showed.** An id had committed to a named table, and the cluster had no record of it. It was sent with a script for another table, or with a typing error, and was refused. `status` then said `failed`, and `cancel` gave 0.

**Cause.** A failed record asked only the table that its own script names.

**Fix.** It also asks each table on the warehouse's list of those that the user has sent the id to. That list was there already, to refuse a second commit.
Whoever waits for the refused script is still told of its failure, since the commit is not that script's.

**Cost.** One more small read for the status of a failed job on a cluster with a warehouse. A refused script with an id of the user's own needs a planner for its status, even if it names no table.

**What is left.** Nothing lists the tables that an id has named by their paths. To a cluster that has forgotten such an id, it has the same bytes as a new one. The warehouse could list those too, but each
job that writes a path would then depend on the warehouse, and its id would be refused for a second path.

**Tests.** `test_a_forgotten_id_that_comes_with_another_script_still_shows_its_commit`.

**Found** with [the refused repeat](a-refused-repeat-took-a-commit-back.md).
