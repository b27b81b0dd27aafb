# A function `cube` that 31fb1c37 stored could not be called

**Showed** as "Invalid function 'cube'", also in every view that called it.

**Cause.** [An earlier fix](a-function-named-rollup.md) hid `cube`, `rollup` and `user` everywhere, and not only where they are part of SQL.

**Fix.** They are looked up again. Among `GROUPING SETS`, `CUBE` and `ROLLUP` are written out before a stored function is expanded, and a word without
brackets calls none. No new function can have those names.

**Cost.** A grouping set that is only `cube(x)` means SQL's `CUBE`, also in a view that meant the function.

**Tests.** `test_a_function_with_a_reserved_name_is_called_where_that_is_no_part_of_sql`.

**Found by** independent testing of the fixes to rights, at 81c1925e.
