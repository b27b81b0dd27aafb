# The retry of an uploaded stream emptied its table

**Found** by independent testing of the clients, at 31fb1c37.

**Showed** after a 75, when the call was made again with the error's id.

**Cause.** The first call had read the stream, and the second took it for one without rows.

**Fix.** A reader that a call has begun to read is refused, and so is any stream without a batch. The second rule alone would miss a stream that broke off
halfway.

**Cost.** A stream that is truly empty must be given as an empty table.

**Tests.** `test_the_advised_retry_of_an_uploaded_stream_does_not_empty_the_table`, `test_a_stream_that_broke_off_is_not_taken_up_in_its_middle`,
`test_a_stream_that_was_read_elsewhere_is_not_taken_for_an_empty_table`.
