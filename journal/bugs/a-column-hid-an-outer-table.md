# A subquery's column hid an outer table of the same name

**Showed.** `FROM customer WHERE EXISTS (SELECT 1 FROM orders WHERE buyer = id)` was refused if `orders` had a column
`customer`. If that was a struct with a field `id`, the field was compared in place of the outer column.

**Cause.** [Binding](names-bound-to-the-wrong-table.md) writes `id` as `customer.id`, and DataFusion takes that for a field of
the nearer column.

**Fix.** The outer table is given another alias. Where the script itself writes `customer.id`, binding leaves both meanings, and
planning takes the field only if the column's type has it.

**Cost.** None.

**Tests.** `test_an_inner_column_does_not_hide_the_columns_of_an_outer_table_of_its_name` and
`test_a_subquerys_column_does_not_hide_an_outer_table_of_its_name` in `tests/sql/test_names.py`.

**Found by** reviewing and testing the engine after 63ed452.
