# `input_file_name()` parted the copies of a `WITH` query

**Showed.** A use that asked for its files got its own `uuid()`, so that a join of two uses found no row.

**Cause.** That use's copy was given one more column, and only equal copies are computed once.

**Fix.** The other copies get the column too, under a projection that hides it.

**Tests.** `test_a_with_query_is_computed_once_although_one_use_asks_for_its_files`, in `tests/sql/test_planned_meaning.py`.

**Found by** independent testing of the queries, at 31fb1c37.
