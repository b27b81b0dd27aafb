# A job committed from a `--catalog` that had been replaced

**Showed** when an edit changed one view and had a typo in another. A `COPY` stored the old view's rows, and exited with 0 and a note.

**Cause.** The last sound text stayed in force for every job.

**Fix.** A job that writes now fails if it uses anything of that text, also through a stored view. Queries go on with their note, as
promised. Failing every write would have let one typo stop nightly jobs that never use the file.

**Cost.** Such jobs need `--retry` once the file is mended.

**Tests.** `test_a_job_does_not_commit_from_a_catalog_that_has_been_replaced` and `test_a_faulty_catalog_stops_just_the_writes_that_use_it`.

**Found by** independent testing of the known bugs, at 31fb1c37.
