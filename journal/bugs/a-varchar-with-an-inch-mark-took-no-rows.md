# A `VARCHAR(n)` with an inch mark in its name took no rows

**Showed.** The table was made, but every write was refused.

**Cause.** The length, enforced since 31fb1c37, is a constraint. Those may have no double quote or backslash.

**Fix.** Names in backticks may have them.

**Tests.** `test_a_varchar_whose_name_has_an_inch_mark_takes_rows` in `tests/warehouse/test_edit_names.py`.

**Found by** independent testing of answers in plain use, at 50d8d599.
