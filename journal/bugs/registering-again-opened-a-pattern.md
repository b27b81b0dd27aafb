# Registering a pattern again opened it to older tables

**Showed** after a `CREATE OR REPLACE` of her pattern. His Delta table, which [had been kept out of it](a-new-partition-broke-anothers-registered-files.md), could now get a partition there.
On a cluster that may only read the files, the same statement left them without an owner.

**Cause.** The new entry was judged as if the files had been nobody's, and got the present time.

**Fix.** As it commits, an entry takes the claim and the earliest time of its owner's entries that match all that it does. That also covers a swap by `RENAME`.
The same test now says whether an owner registers again what she has. It had compared her pattern with the new one's text, in which braces never matched, so she could not replace `*/{a,b}.csv`
once another had registered a deeper folder.

**Left as it was.** A pattern that matches more begins anew, or anybody could widen an old entry to close an older table's partitions. To keep the old part closed would not help, since a file
in the new part fails her queries just as well. A `DROP` ends the claim.

**Tests.** `test_files_that_are_registered_again_stay_closed_to_a_table_that_was_made_meanwhile` and the two after it, and
`test_an_owner_may_register_her_braces_again_after_another_has_taken_a_deeper_folder`.

**Found by** independent testing of the fixes to the warehouse, after 9bc3cfa1.
