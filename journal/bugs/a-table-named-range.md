# A broken table named `range` failed everybody's `range()`

**Showed** when the file of such a table was deleted.

**Cause.** DataFusion lists a table function's name among a statement's tables, so that table was pinned.

**Fix.** `tables_in` leaves the calls out.

**Cost.** One copy of the statement.

**Tests.** `test_a_table_named_range_does_not_fail_others_calls_of_that_function`.

**Found by** independent testing of the operator's tools, at 31fb1c37.
