# A VACUUM waits for the making of another table

**Showed.** While a `CREATE OR APPEND` waited for another to make their table, a `VACUUM ... RETAIN 0 HOURS FORCE` of a third waited too.

**Cause.** A job that has asked its table counts as choosing its files, and it asks before it waits for the maker.

**Fix.** It counts only once that wait is over.

**Cost.** None.

**Tests.** `test_a_vacuum_does_not_wait_for_the_making_of_another_table`.

**Found by** independent testing of the core, at 5706267c.
