# An address passed for a price

**Showed.** A sort of `Apt. 4` and `Apt. 12` was refused, as was one of Japanese blocks in wide digits.

**Cause.** The rule for `Rs. 9` took any abbreviation. A block's number passed for a quantity once its digits were read.

**Fix.** The rule lists currencies, and a text with `丁目` is a name.

**Cost.** Whole prices in a currency that is not listed are ordinary text.

**Tests.** `test_the_second_line_of_an_address_is_ordinary_text`, `test_what_a_text_column_is_declared_for_stays_ordinary_text` in `tests/input/test_added_text.py`.

**Found by** independent testing of [the note on added text](../text-added-to-a-column.md), at eb0a960e.
