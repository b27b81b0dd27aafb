# A copy of a warehouse passed for the one that had marked a table

**Showed** on a staging cluster, where anybody could overwrite a table that the original had registered after the copy was made.

**Cause.** A catalog with the mark's id was taken for the mark's own, moved. A copy has that id too.

**Fix, in part.** The warehouse that the mark names is asked first.

**Still open** where the copy's cluster may not read the original. It then cannot tell a copy from a move, and to refuse would close the tables that a moved warehouse has dropped.

**Test.** `test_a_cluster_on_an_older_copy_of_the_warehouse_respects_the_owner_of_a_registered_table`, whose second case is expected to fail.

**Found by** independent testing of the fixes to tables, after 50d8d599.
