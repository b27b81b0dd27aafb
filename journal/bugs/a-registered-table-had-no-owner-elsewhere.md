# A registered table had no owner on another cluster

**Showed.** Any user of a cluster without the `--warehouse`, or with a second mount of the table, could overwrite it.

**Cause.** Only the catalog knew of the registration, and the table's path did not lead there.

**Fix.** [A mark](../whose-place-it-is.md#marks) in the table's folder does.

**Cost.** Two listings for each write by a user who is no admin, unless the cluster's own catalog has the table. One more reading of the catalog after each edit of it, and two after a write to a registered table.
A cluster that cannot read the warehouse leaves the table to its admins.

**Still open** for registered plain files, whose pattern has no folder of its own, and for a table that the registering cluster may only read.

**Tests.** `test_a_cluster_without_the_warehouse_respects_the_owner_of_a_registered_table`, and `tests/sharing/test_registered_elsewhere.py`.

**Found by** the design of the catalog, which admitted it.
