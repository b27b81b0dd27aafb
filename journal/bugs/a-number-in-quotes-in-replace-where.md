# `replace_where` refused a number in quotes

**Showed.** `hub = '${hub}'` was refused for a column of integers, although the same `WHERE` works.

**Cause.** Text may meet a number there only if it is a literal, and our coercion wraps the literal in a check first.

**Fix.** Any text that uses no column may be cast. A constant that is no number still fails before the job runs.

**Cost.** None.

**Tests.** `test_replace_where_replaces_the_rows_that_the_same_where_selects` in `tests/output/test_delta_output.py`.

**Found by** reviewing and testing the engine after 63ed452.
