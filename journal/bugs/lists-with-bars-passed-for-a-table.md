# A column of lists with bars lost its first row

**Showed.** `sizes` over `S|M|L` and `38|40|42` was read as a title over three columns.

**Cause.** [The rule for plain titles](a-title-over-tabs-was-refused.md) had been extended to bars.

**Fix.** With bars, the table must also have a named column that is not all numbers or dates, since the items of a list are of one kind.

**Cost.** A title straight over bars and nothing but numbers takes `skip_rows`. Lists with semicolons still pass for such a table, which is common.

**Tests.** `test_a_column_of_lists_with_bars_keeps_its_first_row`.

**Found by** independent testing of the readers' fixes, after 50d8d599.
