# A new warehouse answers for a moved one

**Showed.** If a new warehouse takes a moved one's path, its users can write the tables that the moved one has registered.

**Cause.** The catalog at a mark's path is not compared with the mark's id.

**Fix.** None was tried.

**Tests.** Expected to fail: `test_a_moved_warehouse_guards_its_registered_table_although_another_has_its_old_place`.

**Found by** independent testing of the second fixes, at 65ace717.
