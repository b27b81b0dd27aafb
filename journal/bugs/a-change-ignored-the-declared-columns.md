# A change ignored the columns that its table was declared with

**Showed.** With a timestamp declared as a `DATE`, a `DELETE` took more rows than a `SELECT` with its condition showed. With columns declared in
another order, an `INSERT` swapped its values.

**Cause.** Only the location of a declared table was kept for a change.

**Fix.** `TargetColumns` holds both lists. Values without a list of columns go by the declared order. A declared type that could change a value or a
condition refuses the change. So does a column that is left out, if values go by position or `*`: otherwise `INSERT OVERWRITE t FROM t` would erase
that column.

**Tests.** `test_a_delete_from_a_declared_table_takes_the_rows_that_a_select_shows` and `test_values_go_to_the_columns_that_a_declared_table_shows`,
in `tests/warehouse/test_edit_meaning.py`.

**Found by** independent testing of the edits, at 31fb1c37.
