# A `DISTINCT` call saw the NULLs of another

**Showed.** `first_value(DISTINCT n ORDER BY n DESC)` was NULL beside `max(DISTINCT n ORDER BY n DESC)`.

**Cause.** The sets of values were counted with the order of `max`, and made without it. So rows were copied, with NULLs, and no call had a filter.

**Fix.** An order that does not matter is dropped before anything looks at the calls.

**Tests.** `test_distinct_calls_with_one_order_see_no_null_that_the_table_lacks`, in `tests/sql/test_planned_meaning.py`.

**Found by** independent testing of the queries, at 31fb1c37.
