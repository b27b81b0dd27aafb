# `SET *` took the first of two namesakes

**Showed.** With the source `SELECT *, n + 1 AS n`, a `MERGE` stored the old `n`.

**Cause.** The check came after planning, which had renamed the second.

**Fix.** Binding remembers the names that it has changed, and refuses two for one column of the table.

**Cost.** A source such as `SELECT * FROM a JOIN b ON a.id = b.id` needs `USING`.

**Tests.** `test_a_star_does_not_choose_between_namesakes` in `tests/warehouse/test_edit_names.py`.

**Found by** independent testing of edits, at 31fb1c37.
