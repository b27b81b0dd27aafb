# `cancel` gave 0 for a committed id while its store was paused

**Showed** when a cluster had forgotten the id, it was sent again, and the store took over 3 s.

**Cause.** The cancel gave up on the table, ended the job, and reported that.

**Fix.** A job that was never prepared is confirmed as cancelled only by its table. One that has yet to learn which table it writes, since the
warehouse does not answer, ends as soon as it knows. All requests now ask a table through one function, whose answers tell "no" from "not asked".

**Cost.** `cancel` gives 75 while the table is out of reach, though the job has stopped.

**Tests.** `test_cancel_does_not_call_a_committed_id_cancelled_while_its_store_pauses`,
`test_a_job_that_cannot_read_its_warehouse_is_not_called_cancelled_and_does_not_run`.

**Found by** independent testing of the clients' record, at 31fb1c37.
