# A job that was queued across the upgrade dropped a first row

**Showed.** Both 31a55ce and its successor refuse a declared CSV file of numbers without a header. A job that the one queued and the other ran lost that row.

**Cause.** The first pinned any first line and checked it in its tasks. The second checks as it pins, and trusts what is pinned.

**Fix.** Reading a table of format 9 keeps its first line only if that passes today's check. Otherwise the tasks judge each file's own.

**Cost.** Such a job may be refused where 31a55ce would have read it, as a new one would be. If its header is accepted only by the rows beneath it, the headers
of its files are not compared with each other.

**Tests.** `test_a_job_that_was_queued_before_the_upgrade_drops_no_row`, a unit test in `crates/tables/src/format_9.rs`. The stored `--state` cannot show it,
since its job infers its columns.

**Found by** independent testing of the operator's tools, at 31fb1c37.
