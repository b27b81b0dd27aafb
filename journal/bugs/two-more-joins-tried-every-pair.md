# Two more joins tried every pair

**Showed.** A join on a range of `TIME` values, and one on `a.id = b.code OR (a.id IS NULL AND b.code IS NULL)` with text, did not end for 500,000
rows.

**Cause.** A range took no times of day. The spelled-out equality became a key only if it could not fail, as a cast of text can.

**Fix.** Times of day are ends of a range. An equality that may fail is a key if it is the join's whole condition.

**What failed.** Making a key of every such equality failed rows that another condition excludes
(`test_an_equality_that_spells_out_its_nulls_fails_for_no_excluded_row`). So beside other conditions, or in a `WHERE`, it is still no key.

**Tests.** `test_a_join_does_not_try_every_pair`, in `tests/sql/test_planned_meaning.py`. It allowed 45 s at first. It now reads the plan, which calls a
range join so, and then checks the count.

**Found by** independent testing of the queries, at 31fb1c37.
