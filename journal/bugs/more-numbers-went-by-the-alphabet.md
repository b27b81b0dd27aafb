# More numbers went by the alphabet

**Showed.** `Rs. 10` came before `Rs. 9`, a full-width 10 before 9, and `-0:05` before `-0:15`. A day that a spreadsheet had saved as `########` was left out of its sum.

**Cause.** No reading knew the first three. The last was taken for NULL, although it hides a value.

**Fix.** Four rules:

- The digits of every script, and full-width signs, are read as ASCII's. The error's cast translates them.
- A clock may have a sign.
- A number after a currency's abbreviation is a quantity. We first took any, which [refused addresses](an-address-passed-for-a-price.md).
- A cell of only `#` fails what compares, orders or leniently casts it, unless the query names it. `#VALUE!` has no value, and stays NULL.

**Cost.** `Rs 9`, without its point, cannot be told from `Hub 9`, and is a name.

**Tests.** `test_more_numbers_do_not_go_by_the_alphabet`, `test_a_cell_that_was_too_narrow_is_not_passed_over_unless_the_query_names_it` in `tests/input/test_lookalike_uses.py`.

**Found by** earlier testing of the readers. These were known issues of 31fb1c37, but for the signed clock.
