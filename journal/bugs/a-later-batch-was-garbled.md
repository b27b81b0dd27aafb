# A later batch of another type was garbled

**Found** by independent testing of the clients, at 31fb1c37.

**Showed** as 4613937818241073152 stored for 3.

**Cause.** A reader went through Arrow's C interface, which carries only the first schema.

**Fix.** A PyArrow reader is read as it is, so the writer checks each batch.

**Cost.** None. Another library's stream can still be read only through that interface.

**Tests.** `test_an_uploaded_stream_whose_later_batch_has_another_type_is_not_garbled`.
