# Added text that was gone still refused queries

**Showed.** After an added date was deleted, `v = '42'` failed for the row `42`. After `9 kg`, `TRY_CAST` failed for `P-17`.

**Cause.** Both checks took the note to describe every row.

**Fix.** Among added text, a number in an equality is no start of a date, and a cast fails only for a text that is a quantity by itself.

**Still open.** `12 Marine 20` fails there as a date with a foreign month. No fix was tried: a month is known only by its start, and to drop the check would let `12 mars 20` go by the alphabet.

**Tests.** `test_added_text_that_is_gone_refuses_nothing`, `test_a_name_like_a_foreign_date_is_sorted_once_added_dates_are_gone` in `tests/input/test_added_text.py`.

**Found by** independent testing of [the note on added text](../text-added-to-a-column.md), at eb0a960e.
