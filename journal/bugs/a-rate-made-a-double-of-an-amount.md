# A rate in a view made a double of an amount

**Showed.** `amount * 0.15` was exact, but `amount * rate` was a double if `0.15 AS rate` came from a view, a `WITH` or `VALUES`.

**Cause.** Only the constants of the same expression were made decimals.

**Fix.** `dialect/rates.rs` follows a column of doubles to its constants, and [makes a decimal of it where it is
used](../exact-numbers-beside-floats.md).

**Cost.** Such a product is now a decimal in new tables and in exports. A rate stays a double once it is stored, summed, or has been through a list, a
struct or a recursion.

**Tests.** `test_a_rate_in_a_with_query_keeps_an_amount_exact` in `tests/sql/test_exact_numbers.py`.
`test_a_product_with_a_rate_still_goes_into_a_column_of_doubles` in `tests/warehouse/test_stored_values.py`.

**Found by** reading the guides of 31fb1c37 against its promises.
