# Small results filled `--state`, and no coordinator could come back

**Showed.** After some hundred ordinary queries on a small disk, both coordinators stood by for good, long past `--retention`.

**Cause.** Only the parts of a result that workers upload [were rationed](rows-that-filled-the-state.md). Parts of up to 64 KiB travel in reports, and went to the
history unchecked, as did every job's script and events. And only an active coordinator expired old jobs, while nobody can become active on a full disk.

**Fix.** While under 2 GiB is free beyond the log's reserve, the rows in a query's reports are counted before it may succeed. Even a failure leaves a record, so a query
is refused outright once only the reserve is left, and any other job once only an eighth of that is. Inodes count as well, since the history's files are
small. Ids that are on record are still answered. A coordinator that cannot write the log for lack of room expires old jobs as a standby. It reads the folder's clock by
touching the folder, and spares the rows of any job that is not known to have ended.

That first fix had three faults. It refused a query with exit 1, although the same id could later succeed, and every refusal now gives 75.
It kept the whole reserve from small jobs, so `reweave up` on a laptop with under 1 GiB free refused even `SELECT 1`. They may now use
all but 128 MiB of it. And any script with the letters "copy" in it got the room of a `COPY`. A better guess from the text was not enough: a query with `copy` at
the start of a line or after a slash was accepted, and then failed with exit 1, which used up its id. Now a planner process parses the script before the job is
accepted, if there is too little room for a query. A script that cannot be parsed is refused like a query.

It also turned a `COPY` away at once, where its client used to wait out a disk that was full for a moment. That client now keeps trying for `--patience`.

And it counted the rows only after the last stage, when both copies of the log already had them. So sixteen queries of 7 MB that ran at once still filled
200 MiB. Each query now takes room for the most that its reports can hold, three times over, before its last stage starts, and keeps it until it is in the history.
At first such claims failed other queries, although they are hardly ever used, as the testing of that fix found. Now a query waits for them, and they
leave room for large results (`test_queries_with_few_rows_do_not_fail_each_other_for_room`). On a small disk, queries of many tasks therefore take turns.
Later tests saw smaller queries overtake one without end, so turns go by priority and then by age
(`test_a_query_that_waits_for_room_is_not_overtaken_by_smaller_ones`). At first `reweave priority` did not move a query in that line
(`test_a_new_priority_moves_a_query_that_waits_for_room`). An urgent query still waits for those that have room already, which is a known issue.

**Cost.** A `statvfs` for each submission and each query. A query whose last stage has many tasks needs up to 24 MiB beyond the floor, however few its rows.
While one query waits for room, so does every later one of its priority whose last stage has several tasks, even if it would fit.
Once queries are refused, each submission waits up to 4 s to be parsed. On a disk that others have filled to its last
128 MiB, even `SELECT 1` is refused, except by a run without a cluster.

**Tests.** The tests of room in `tests/commit/test_state.py`.

**Found by** the testing of operations. The faults of the first fix were found during development, by the testing of the fixes to workers, by the outside check, and by more testing of operations.
