# A view replaced the table that it read

**Showed.** `ALTER VIEW clean RENAME TO m REPLACE TABLE` dropped `m`, and left a view that read itself.

**Cause.** Only a view that was being created was tried.

**Fix.** One that replaces a table is tried too, in the catalog as it would be afterwards.

**Test.** `test_a_view_does_not_replace_the_table_that_it_reads`.

**Found by** independent testing of the fixes to the clients, at 29ae177f.
