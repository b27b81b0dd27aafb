# The items of a list lost their order

**Showed.** `row_number() OVER ()` over an `unnest` numbered the items out of order once they were too many for one task. So did a sort
by their rows' key. At any size, `last(item)` over sorted rows gave the first item, and `first(item)` or `list(item)` beside a `median` went
by the items' values. That fix missed the rows of `VALUES` and of a series, a neighbour such as `list(item ORDER BY item)[2]`, and
`row_number() OVER ()` beside `rank() OVER (ORDER BY item)`. The next one missed a recursion and a join to one row of constants, and had
`list(item)[2]` refused beside `list(item ORDER BY item)[2]`, since both now had an order and two `nth_value`s must share theirs.

**Cause.** The items of a list tie in every key. A cut inside a tie sent each row to a side by a hash of its position. DataFusion's
`last_value` takes the first of a tie, and a `median` or a `DISTINCT` moves the rows before the other aggregates see them. So do
the `nth_value` that a subscript becomes, and the other windows of a SELECT, which come before one without keys.

**Fix.** In a window without an order, and in a window or a sort above an `unnest`, a large tie gets a bucket of its own. That is read in
slices, which follow the order of the rows (`cuts.rs` and `partition.rs`). For those aggregates the items are numbered first, and for a
window without keys they are numbered below the other windows. Subscripts with different orders are taken from whole lists (`subscripts.rs`).

**Cost.** A slice that is a part of one producer's output fetches more than it uses. Those aggregates have one more shuffle, and a
`HAVING` on their keys no longer reaches the scan. Those windows have up to two more. Those whole lists must fit a task.

**The last of a tie.** Over any sorted subquery with ties, `first(x)` and `last(x)` could be the same row of several, and `last(x)` was not the end of
`list(x)`. No order of the rows gives that. Sorted rows are now numbered wherever `last` stands beside another call that wants their order, and sorted
`VALUES` count as items. Such an aggregate has one more sort (`test_the_calls_of_one_select_take_tied_rows_in_one_order`).

**What is left is no wrong answer.** A call with a `PARTITION BY` and no order takes the rows as another window has sorted them, and items that are stored
or joined go by value beside a `median`. Each is the answer for some order of the rows that obeys every `ORDER BY` of the query, since a subquery's keys are
handed to the call, which sorts by them whatever came before (`test_an_order_without_ties_holds_beside_a_call_that_sorts_the_rows`). Only the order
among rows that tie in all keys differs from DuckDB's. In SQL a table has no order, `VALUES` included, and that of a window's peers and of an
`array_agg` without `ORDER BY` is left to the implementation. Our guide promises only a subquery's `ORDER BY`, and the first guarantee leaves ties open.
DuckDB too takes a partition's rows in another window's order, for some orders of the calls.
Subscripts with different orders are still refused in a `ROLLUP`.

**Tests.** In `tests/sql/test_names.py`: `test_the_items_of_a_list_are_numbered_in_their_order_however_many_they_are` and the six after it.

**Found by** comparing with DuckDB, and what they missed by the testing of the SQL fixes.
