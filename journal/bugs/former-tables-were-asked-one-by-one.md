# A name's former tables were asked one by one

**Showed.** After 100 times `DROP TABLE t; CREATE TABLE t` in a bucket 40 ms away, `cancel` gave 75, and an `INSERT` with an id took 7.3 s.

**Cause.** The search for another run's stake sent its requests to one former table after another.

**Fix.** It asks 16 at once, and the `INSERT` takes 3.4 s. A patient `cancel` then still took 15.6 s, against 10.7 s at 5706267c: the newer
`leave_out_deleted` had the same mistake. It too asks 16 at once now.

**Still open.** A cancel reads each former table several times, which at that size still takes more than the 4 s for which a request waits. `--patience 60s` gets the answer.

**Tests.** `test_the_former_tables_of_a_name_are_asked_side_by_side`. Expected to fail: `test_a_cancel_is_confirmed_on_a_name_that_many_tables_have_had`.

**Found by** independent testing of the core, at 5706267c.
