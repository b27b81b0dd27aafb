# The error for an escaped quote named no option

**Showed.** Spark's `\"` was refused as "text after a closing quote", with the advice to mend the line.

**Cause and fix.** The message did not look at the byte before the quote. After a backslash it now names `escape`.

**Tests.** `test_a_quote_after_a_backslash_names_the_option`, in `tests/input/test_silent_misreadings.py`.

**Found by** independent testing of the readers, at 31fb1c37.
