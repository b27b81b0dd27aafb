# A cluster without the `--warehouse` ignored its owners

**Showed** when a user overwrote another's named table by its path, from a second cluster.

**Cause.** Only the cluster's own catalog was asked.

**Fix.** A write below a folder named `tables` or `_catalog` is also judged by the catalog beside that, if there is one. A mark in each
table's folder would have left the tables of 31fb1c37 unguarded. A registered table outside the warehouse is still guarded only by the
clusters that have its catalog.

**Cost.** A look for a catalog, for each write below a folder of such a name.

**Tests.** `test_a_cluster_without_the_warehouse_respects_a_tables_owner` and
`test_a_cluster_without_the_warehouse_keeps_out_of_its_own_folders`.

**Found by** independent testing of the known bugs, at 31fb1c37.
