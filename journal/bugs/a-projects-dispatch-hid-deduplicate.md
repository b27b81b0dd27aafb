# A project's own `dispatch` hid the adapter's `deduplicate`

**Found** in the review of the documents' limits, at 31fb1c37.

**Showed** as rows with a NULL being dropped.

**Cause.** The project's search order won over the adapter's.

**Fix.** The adapter puts itself into that order, just before `dbt_utils`.

**Cost.** None.

**Tests.** `test_deduplicate_keeps_rows_that_have_a_null`.
