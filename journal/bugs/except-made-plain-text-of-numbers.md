# EXCEPT made plain text of numbers

**Showed.** `max(amount)` over `FROM 'today.csv' EXCEPT FROM 'before.csv'` gave 9 for 9, 10 and 100, if the second file had only its header, an empty column or an `NA`. Times went by
the alphabet too.

**Cause.** The left side becomes text to meet the inferred text on the right. The operation is a join whose columns are the left side's, so they had no mark of a lookalike.

**Fix.** A left column that was no text takes the marks of the right one, as in a `UNION`. So such a query gives the values' answer or an error. Text that was declared stays only text.

**Not mended.** A column without values could take the other side's type instead, which would also keep a `UNION` with it from making text.

**Tests.** `test_except_inferred_text_leaves_numbers_and_times_in_their_order`.

**Later.** Independent testing of that fix found that it also marked the script's own `CAST(id AS VARCHAR)` or `strftime`, whose sort then failed or changed. Only the casts that
coercion puts on top of a side count now (`test_text_by_a_cast_keeps_the_alphabets_order_after_an_except`).

**Found by** independent testing of SQL and files, at 27b68234.
