# A comment in a value hid the rest of its line

**Found** by independent testing of the clients and connectors, at 31fb1c37.

**Showed** as a `WHERE` that `--set 'a=2 -- c'` took away.

**Cause.** Outside quotes, the value is SQL.

**Fix.** A value that ends in a comment gets a line end. It is not refused, since it may be a whole query from a file.

**Cost.** None.

**Tests.** `test_a_comment_in_a_value_of_set_ends_with_that_value`.
