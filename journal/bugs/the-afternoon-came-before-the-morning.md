# The afternoon came before the morning

**Showed.** `01/25/2027 01 PM` sorted before `01/25/2027 09 AM`, and so with `@` or `|` before the time. 31fb1c37 had refused that.

**Cause.** An earlier fix read the date as the text's start, and let the rest go by its spelling.

**Fix.** The key of a rest has the hours of a whole day.

**Tests.** `test_the_afternoon_does_not_come_before_the_morning` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of answers in plain use, at 50d8d599.
