# A name's former tables were asked one by one

**Showed.** After 100 times `DROP TABLE t; CREATE TABLE t` in a bucket 40 ms away, `cancel` gave 75, and an `INSERT` with an id took 7.3 s.

**Cause.** The search for another run's stake sent its requests to one former table after another.

**Fix.** It asks 16 at once, and the `INSERT` takes 3.4 s. A patient `cancel` then still took 15.6 s, against 10.7 s at 5706267c: the newer
`leave_out_deleted` had the same mistake. It too asks 16 at once now.

**Cost.** None. The time still grows with the number of former tables, so many more meet [the limit of a slow store](a-slow-store-kept-a-cancel-unconfirmed.md).

**Tests.** `test_the_former_tables_of_a_name_are_asked_side_by_side`, which covers the search for stakes. The first case gave 0 when it was rerun once. It races
a limit of 4 s, so it is not in the suite.

**Found by** independent testing of the core, at 5706267c.
