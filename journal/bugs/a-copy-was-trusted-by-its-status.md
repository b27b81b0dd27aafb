# An export trusted a copy that the store had not made

**Showed** through a proxy that answers as the clouds' documents describe. S3 failed a copy inside an answer of 200, and the old file stayed. Azure
answered `pending`, and the file stayed empty. Both gave exit code 0.

**Cause.** The draft was deleted as soon as the copy returned. The library knows only two errors inside a 200, and does not read `x-ms-copy-status`.

**Fix.** One file is no longer copied: see [publication](../publishing-an-export.md). The parts of a folder still are. Each must be seen at its full
size before `_SUCCESS` is written or any draft is deleted. Our HTTP client turns any `<Error>` inside a 200 into a 500, and waits for a blob whose
copy is pending.

**What is left.** On Azure, two coordinators that publish one folder at once may both start a copy. If the second stays pending until the first has
deleted the draft, the part is empty. That is from reading.

**Tests.** `test_an_answer_of_200_is_no_proof`, `test_an_export_outlasts_a_copy_that_azure_ends_later`,
`test_an_export_notices_a_copy_that_s3_fails_after_its_200`.

**Found by** independent testing of public reports, at 31fb1c37.
