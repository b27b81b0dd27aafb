# A rate in a view made a double of an amount

**Showed.** `amount * 0.15` was exact, but `amount * rate` was a double if `0.15 AS rate` came from a view, a `WITH` or `VALUES`. That changed the rounded cent of 1.3% of amounts.

**Cause.** Only the constants of the same expression were made decimals.

**Tried.** 0eefcb39 followed a column of doubles to its constants, and made a decimal of it where it was used.
The guess was that only the product's type would change. Independent testing showed what follows from that type:

- A view's product plus a `FLOAT` had seven digits, where it had had a double's.
- Products of two such products overflowed, or were refused.
- Appends to doubles in a struct or a list, which the same script had made, were refused.
- A new table took its scale from the first night's rate, and refused a finer one.
- A sum of 200 weighted terms took 27 s, where it had taken 0.8 s.

Those were judged worse than the 16th digit, so it was undone.

**Fix.** [Every such constant is a decimal](../exact-numbers-beside-floats.md), with a rule for each of those faults.

**Tests.** `tests/sql/test_decimal_constants.py`.

**Found by** reading the guides of 31fb1c37 against its promises.
