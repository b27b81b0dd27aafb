# A double in one row of an `INSERT` rounded the others

**Showed.** In `VALUES (?), (?)`, one double made 123456789012345678.91 into 123456789012345680.00.

**Cause.** The rows met as doubles before the checked cast to the table's type, which then saw no loss.

**Fix.** If a column of an `INSERT`'s own `VALUES` mixes floats with other numbers, and the table's is exact, each value gets that checked cast first.
A `VALUES` or a `UNION` inside a query is still a table with one type for each column, as [the guide](../../docs/sql.md#values-of-different-types) says. So there a decimal beside a double still becomes the nearest double,
as it does inside a struct, or beside a `CASE` whose first branch is exact. [A later fix](a-double-rounded-a-decimal-on-its-way-into-a-table.md) refuses those where they lose digits.

**Cost.** None.

**Test.** `test_a_double_in_one_row_of_an_insert_does_not_round_the_decimal_in_another`.

**Found by** the tester of clients, at cffc6036.
