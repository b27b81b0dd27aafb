# `replace_where` deleted a day by the alphabet

**Showed.** `day >= '13/02/2027'` also deleted the partition `25/01/2027`, with exit 0. After `WHERE` the same condition was an error.

**Cause.** The condition was planned over the table's columns without their notes of inferred text.

**Fix.** It is planned with them, and so gets the checks of any query. One that fails for a live partition refuses the commit.
`overwrite_partitions` is refused too if it would leave a value in two spellings.

**Cost.** That refusal comes only once the job has run.

**Tests.** `test_replace_where_does_not_delete_an_earlier_day_by_the_alphabet` in `tests/input/test_lookalike_uses.py`.

**Found by** independent testing of the readers, at 31fb1c37.
