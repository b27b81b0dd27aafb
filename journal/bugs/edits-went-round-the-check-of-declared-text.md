# Edits went round the check of declared text, and it made all pairs of a subquery

**Showed.** `v >= '2027-01-04 10:00:00'` deleted `2027-01-04T09:00:00`, and `v > '50'` deleted `9`. A user's function, a cast of the bound, a row and a subquery under an inequality each turned the check off.
Where it ran in an `EXISTS`, 60,000 rows of one key took over 15 s, and hexadecimal ids were refused as dates.

**Cause.** Only ten bytes of an ISO time were looked at, and bare digits were passed over. Any cast counted as asking for the alphabet, even a macro's.
A subquery had become a window before the check looked for comparisons. In a semi join, the check put both sides into one operand, so that the join could no longer keep just each key's greatest value.

**Fix.** Two times are passed over only if all of both is spelled alike. Digits of two lengths are read beside a constant, and ids are not read beside ids. Rows are checked field by field.
The alphabet is asked for by an odd number of casts, since a macro writes two. In a semi join or a window there are no pairs, so each text is checked alone: a date, a time or an amount must be in SQL's spelling.

| For a subquery | Against |
|---|---|
| Go on checking pairs | It is quadratic in a key's rows |
| Wrap each operand of the semi join by itself | Tried: 200,000 rows took over two minutes. Only a bare column is thinned, so its check goes below the join |
| Add the check of each side as a further condition | A condition that may fail rules out the window |

**Cost.** Such a subquery refuses `25/01/2027` and `9.50` even where the alphabet happens to be right. `zip < '20'` is refused without a cast.

**What is left.** A text alone does not show that others have a `T` where it has a space. And between two columns, digits are ids.

This fix [caused two losses](dates-and-amounts-passed-for-ids.md), so its exemption of ids was taken back.

**Tests.** `tests/input/test_text_bounds.py`.

**Found by** the tester of the latest fixes.
