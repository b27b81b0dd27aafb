# A failed id could not be retried on a table that had moved with its warehouse

**Showed** for a table that was registered inside the warehouse's folder. After a move, or a restore to another place, `--retry` failed on the old path for ever.

**Cause.** `_runs/` and `_uses/` named only the catalog and `tables/` by relative paths.

**Fix.** They do so for any table that goes with the warehouse. Not every table in its folder does: an entry of 31fb1c37 keeps its old path.

**Left as it was.** A run that 31fb1c37 recorded still names the old path.

**Test.** `test_a_failed_id_of_a_table_inside_a_moved_warehouse_can_be_retried`.

**Found by** independent testing of the operator's tools, at 27b68234.
