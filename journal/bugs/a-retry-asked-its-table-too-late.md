# A retry overtook a cancel during its upload, or across a restart

**Cause.** It announced itself only after uploading its frames. And it counted the table's aborts in its third request, so a coordinator that had forgotten the
first let it step over the cancel's.

**Fix.** It announces itself before the upload. Without frames, its first request counts the aborts.

**Tests.** `test_a_cancel_stops_a_retry_that_is_uploading_its_frame`, `test_a_cancel_stops_a_retry_that_has_had_its_first_answer_also_after_a_restart`.

**Found by** independent testing of the core, at 50d8d599.
