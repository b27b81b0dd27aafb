# A dump of INSERTs froze the coordinator

**Showed.** A driver's script of 30,000 statements kept the coordinator from answering for about 20 s.

**Cause.** Splitting it scanned the text from its start for each statement.

**Fix.** The text is passed over once.

**Test.** `test_a_drivers_dump_of_many_inserts_does_not_stall_the_coordinator`.

**Found by** independent testing of the fixes to the clients, at 29ae177f.
