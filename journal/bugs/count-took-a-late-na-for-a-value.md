# `count` took a late `NA` for a value

**Showed.** `count(amount)` counted an `NA` that came after 1,100 different amounts.

**Cause.** The check looked only for the words that the sample had room for.

**Fix.** Each row is asked whether it is such a word.

**Cost.** `count` and `IS NULL` of inferred numbers and dates now always read the text, where a table's statistics could answer before.

**Tests.** `test_count_does_not_take_a_late_na_for_a_value` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
