# A copy of a warehouse passed for the one that had marked a table

**Showed** on a staging cluster, where anybody could overwrite a table that the original had registered after the copy was made.

**Cause.** A catalog with the mark's id was taken for the mark's own, moved. A copy has that id too.

**Fix.** The warehouse that the mark names is asked first. If that cannot be read, a catalog with the same id answers only if it has the table, or has dropped it since the mark was written.
We had first thought that a copy could not be told from a move. It need not be: only a copy can be ignorant of the registration.

**Cost.** A moved warehouse [must remember](a-moved-warehouse-forgot-a-dropped-table.md) that it has dropped a table.

**Tests.** `test_a_cluster_on_an_older_copy_of_the_warehouse_respects_the_owner_of_a_registered_table` and the two after it.

**Found by** independent testing of the fixes to tables, after 50d8d599.
