# A null-safe join failed on a cast without having a pair

**Showed.** `ON id = code OR (id IS NULL AND code IS NULL)` failed on the text `'abc'`, although the other side had no rows. 31fb1c37 gave none.

**Cause.** That condition had [become a key](two-more-joins-tried-every-pair.md), and a join's only key was computed for all rows.

**Fix.** A lone null-safe key is treated like any other that may fail: the rows for which it does are joined apart, by the condition. So they fail
only if there is a row to pair with.

**Cost.** A plain `ON id = code` still fails there, as it did in 31fb1c37.

**Tests.** `test_a_null_safe_join_casts_no_text_if_its_other_side_has_no_rows`, in `tests/sql/test_planned_meaning.py`.

**Found by** independent testing of the fixes to SQL, at 81c1925e.
