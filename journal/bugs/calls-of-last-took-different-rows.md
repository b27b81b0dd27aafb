# Calls of `last` with one order took different rows

**Showed.** In a tie, `last` of a number and `last` of a boolean gave a pair that no row had.

**Cause.** DataFusion has two accumulators, by the value's type, which settle ties in opposite ways.

**Fix.** `FirstRows` computes `last_value` too, and both for values of any type. The latest of equal rows is the last.

**Tests.** `test_calls_of_last_with_one_order_take_the_same_row`, in `tests/sql/test_planned_meaning.py`.

**Found by** independent testing of the queries, at 31fb1c37.
