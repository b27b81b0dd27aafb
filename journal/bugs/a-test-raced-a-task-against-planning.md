# A test raced a task against the planner

**Showed.** `test_the_small_tables_of_a_star_are_read_at_once` failed once on a loaded machine.

**Cause.** The test was wrong. It required that two stages be planned before any task had finished. Nothing makes a task wait for the
planner, and the first one ended 5 ms before the second stage was planned.

**Fix.** The only worker's reads hang, so that no task can finish, and both stages must be planned all the same.

**Cost.** None.

**Tests.** That one, in `tests/sql/test_runtime_filters.py`.

**Found by** reviewing and testing the engine after 63ed452.
