# A `LIMIT` gave a line from inside a quoted value

**Showed.** In a bucket, `LIMIT 1` found a row that was only text inside a value of 4 MB.

**Cause.** Its trial took tasks in the order that spreads them over stores, so the piece with the open quote never ran.

**Fix.** A trial of CSV takes pieces in the order of their offsets.

**Cost.** Its requests may be spread less evenly.

**Tests.** `test_a_limit_does_not_give_a_line_from_inside_a_quoted_value`, in `tests/input/test_guesses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
