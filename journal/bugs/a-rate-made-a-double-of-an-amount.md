# A rate in a view made a double of an amount

**Showed.** `amount * 0.15` is exact, but `amount * rate` is a double if `0.15 AS rate` comes from a view, a `WITH` or `VALUES`. This is open.

**Cause.** Only the constants of the same expression are made decimals.

**Tried.** 0eefcb39 followed a column of doubles to its constants, and [made a decimal of it where it was used](../exact-numbers-beside-floats.md).
The guess was that only the product's type would change. Independent testing showed what follows from that type:

- A view's product plus a `FLOAT` had seven digits, where it had had a double's.
- Products of two such products overflowed, or were refused.
- Appends to doubles in a struct or a list, which the same script had made, were refused.
- A new table took its scale from the first night's rate, and refused a finer one.
- A sum of 200 weighted terms took 27 s, where it had taken 0.8 s.

Those are worse than the 16th digit, so it was undone.

**Tests.** `test_a_rate_in_a_with_query_keeps_an_amount_exact` is expected to fail. Another attempt must pass `test_an_amount_times_a_rate_in_a_view_keeps_its_digits_beside_a_float`,
`test_a_product_with_a_rate_still_runs`, `test_a_rate_still_goes_into_the_doubles_that_the_same_script_made` and `test_a_nightly_append_outlasts_a_change_of_its_rate`.

**Found by** reading the guides of 31fb1c37 against its promises.
