# A cluster began a second warehouse on a bare mount point

**Showed** when the volume was away. `CREATE OR APPEND` exited with 0, and its rows were hidden once the volume was back.

**Cause.** A missing catalog was always taken for one that had never been made.

**Fix.** A cluster notes each catalog's id in `--state`, and takes no other at that location. It does so right after the commit that makes
one, since no statement may read it before the mount goes. [A warehouse's identity](../a-warehouses-identity.md) has the options.

**Cost.** A listing of `--state` for each fresh reading of the catalog. To begin anew in the same place, an operator deletes the note.

**Tests.** `test_a_running_cluster_makes_no_second_catalog_on_a_bare_mount_point` and
`test_a_restarted_cluster_begins_a_new_warehouse_only_when_it_is_told_to`.

**Found by** independent testing of the operator's tools and of the warehouse's names, at 31fb1c37.
