# `CREATE OR APPEND` ignored its `PARTITIONED BY`

**Showed.** It appended to a table that was partitioned in another way, without a word.

**Cause.** The clause was dropped with the options for a new table.

**Fix.** It is checked as that of a `COPY` is.

**Tests.** `test_create_or_append_refuses_another_partitioning` in `tests/warehouse/test_stored_values.py`.

**Found by** independent testing of edits, at 31fb1c37.
