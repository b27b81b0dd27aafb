# A unit in the singular, or a short one, counted days

**Showed.** `d + n MONTH`, `d + n YEAR` and `d + 2 hrs` added days, under that alias.

**Cause.** After a sum, only a full plural was doubted as an alias.

**Fix.** The singular and the usual short forms are doubted too.

**Cost.** `a - b year` and `a + b min` need `AS`, except in a view that is already stored.

**Tests.** `test_a_unit_after_a_sum_does_not_count_days`, in `tests/sql/test_silent_aliases.py`.

**Found by** independent testing of the fixes to SQL, at 81c1925e.
