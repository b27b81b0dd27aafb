# An ADBC cursor appended its last values again

**Showed.** A `COPY` in append mode ran with the value 7, and then on the same cursor with a batch of no rows. The table had 7 twice. A `SELECT`
answered for 7 again.

**Cause.** The cursor keeps its prepared statement while the text is the same, and the driver binds nothing for an empty batch. The statement's handle
still held the last values.

**Fix.** Binding puts a new job id into the handle, and a second run under that id is refused. ADBC 1.13 and JDBC 18.3 both bind for each run, also when the values are the same.

At first the coordinator's own records told which ids had been used. But a submission that is refused, as by a full queue, leaves none, so a batch of no rows then ran
its values. Now the Flight server keeps the ids that have been bound and not yet tried, and runs no other. A list of the used ones would have been lost in a restart.

**Cost.** The protocol lets a client bind once and run twice. Such a client is refused the second time, and must bind again. So it must after a full queue, or if the
coordinator changes between the binding and the run, or 10,000 other bindings are left waiting meanwhile.

**What is left.** A cursor that is given no values at all, after a list or a batch, sends its last values once more. That was tried with this fix in place: the
driver binds 7 anew and runs the statement, which are the very calls that it makes when it is given 7 again. The server must answer both alike, and the second has to append. So no fix is
possible outside the driver (`test_a_cursor_that_is_given_no_values_does_not_append_the_last_ones_again`, which is expected to fail).

**Tests.** `test_a_batch_of_no_rows_does_not_append_the_last_values_again` and the tests after it, in `tests/clients/test_flight.py`.

**Found by** the testing of the clients. A later test showed that it appends twice.
