# A new warehouse answers for a moved one

**Showed.** If a new warehouse took a moved one's path, its users could write the tables that the moved one had registered.

**Cause.** The catalog at a mark's path was not compared with the mark's id.

**Fix.** One with another id counts as a warehouse that cannot be read, so the table is left to admins.

**Cost.** That also holds after a warehouse was deleted and begun anew, until the table is registered there or the file that the error names is deleted.

**Test.** `test_a_moved_warehouse_guards_its_registered_table_although_another_has_its_old_place`.

**Found by** independent testing of the second fixes, at 65ace717.
