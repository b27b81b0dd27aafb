# A sum was stored without its cents

**Showed.** `UPDATE ... SET amount = amount + cents / 100` made 12.50 of 10.50 and 275 cents, where the guide promises an error.

**Cause.** Only values that are integers were checked, and the check followed only such columns.

**Fix.** An `INSERT` or an edit that divides has every number checked that goes to a column of fractions. A cast follows a column of any number that only hands a value on.

**Cost.** Such a statement is planned twice, and the same sum is refused under a cast in an outer query. A `COPY` is not checked for it, since its first run may have
made the table from that very sum, and its second would fail.

**Later.** Independent testing of that fix found that `amount + 275 / 100` passed, since the optimized plan no longer divides. So a write of fractions
that reads a table is looked at as written, which plans it once more. The error named `edit_2`, and now names the table's column.

**Open.** `amount + fee` still passes if a subquery has named the quotient, or gives it as its one value. A search for it [was undone](a-share-from-a-with-query-is-zero.md).

**Tests.** `test_a_quotient_that_is_added_to_an_amount_is_not_stored_without_its_cents`, `test_the_refusal_of_an_updates_quotient_names_its_column`.
Expected to fail: `test_a_quotient_from_a_subquery_is_not_stored_without_its_cents`.

**Found by** independent testing of SQL, at 5706267c.
