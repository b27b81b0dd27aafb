# Each window that needs its whole key copied all those before it

**Showed.** A SELECT with fourteen of `count(DISTINCT v) OVER (PARTITION BY ...)` or `median`, each with another key, ran out of planning memory.

**Cause.** Such a window is a GROUP BY and a join, which both read its input. That input held the earlier windows, with their two copies.

**Fix.** The GROUP BY reads the rows from below the earlier windows (`below_windows` in `splitting/whole_partitions.rs`).

**Open.** A chain of WITH queries that each read the one before twice still doubles, also where the second reading is such a window's. Each use
is a copy of the plan from DataFusion's SQL planner on, and every later pass walks every copy. That is a known issue.

**Cost.** None.

**Test.** `test_many_windows_that_need_their_whole_key_are_quick_to_plan` in `tests/sharing/test_planning.py`.

**Found by** the testing of SQL.
